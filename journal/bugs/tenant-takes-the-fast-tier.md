# A tenant's admin took the whole fast tier with one empty volume

**How it showed.** An independent test of the guides at 7384e329 was refused `volume policy --flash always` as a tenant's admin, but could create a volume with it. The operator's own fast volume was then refused.

**The cause.** The roles were listed by call, and a creation may have any setting.

**The fix.** That role may choose neither a class of flash nor compression at creation, and may not grow a volume that is always on flash. It still chooses copies and a stripe, since every creation must name a policy and the cluster has no default of its own.

**Other options.** A quota of flash for each tenant would be a feature.

**The cost.** A program that creates such volumes with these credentials is refused now.

The test is `a_tenant_s_admin_gets_no_setting_at_creation_that_it_may_not_change_later`.
