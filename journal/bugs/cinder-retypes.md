# Retypes in Cinder let a second guest take the disk, failed, or erased a burst

An independent test of the platforms found this at 4c34823a, with Cinder 29's own API, scheduler and volume manager. After a retype to multi-attach had failed, a second guest's first write ended the first one's attachment. With a migration the retype succeeded, but the copy was not shared.
With two volume services, 9 of 16 retypes in place were refused. A review found that a retype erased a burst.

**Causes.** Cinder saves the new type's flag even if the retype fails, and gives the copy the old flag. The driver believed the flag, and took every second host for a migration.
It also compared the services' hosts and not their cluster, and replaced the caps without the burst.

**Fix.** The type decides whether a volume is shared, and the driver corrects the flag of a new one. An attached volume that is not shared is refused while two guests have records of it, even on one host, from which either could later move.
A service of the same cluster counts as the same back end. The burst is sent back as it was, under the settings' revision.

Making a detached volume shared in place would be kinder, but is a new ability of the controller.

**Cost.** While a refused guest's reservation stays, the first guest cannot migrate.

**Tests.** `test_a_second_guest_is_refused_*`, `test_the_copy_that_a_retype_makes_*`, `test_any_service_of_the_cluster_*` and `test_a_retype_keeps_*` in `drivers/cinder/tests/test_driver.py` cover it.
