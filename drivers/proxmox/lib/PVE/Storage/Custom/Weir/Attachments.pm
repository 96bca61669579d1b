package PVE::Storage::Custom::Weir::Attachments;

# Keeps one attachment for each volume and node, with the node's name as its key.
#
# Proxmox does not say why it activates a volume: starts, backups, clones and the targets of migrations look alike. So
# no activation ends another node's attachment. That ends when its node deactivates the volume, or this one writes.

use v5.36;

use Digest::SHA qw(sha256);
use List::Util qw(min);
use Time::HiRes qw(clock_gettime sleep CLOCK_MONOTONIC);

use PVE::Storage::Custom::Weir::Host;
use PVE::Storage::Custom::Weir::Volume;

use constant {
    PATHS => 2,
    MAX_CHOICES => 4,
    # An attachment keeps its paths for good, so it is worth waiting for a gateway that is starting again.
    GATEWAYS_WITHIN_SECONDS => 3,
    PAUSE_SECONDS => 0.2,
};

# `$gateways` lists those that may be used. If it is empty, any that is running may.
sub new($class, $api, $node, $gateways) {
    return bless { api => $api, node => $node, gateways => $gateways }, $class;
}

my sub find($self, $name) {
    return PVE::Storage::Custom::Weir::Volume->find($self->{api}, $name);
}

my sub own_of($self, $volume) {
    my ($own) = grep { ($_->{key} // '') eq $self->{node} } $volume ? $volume->{attachments}->@* : ();
    return $own;
}

my sub usable_gateways($self) {
    my (%allowed, $deadline);
    $allowed{$_} = 1 for $self->{gateways}->@*;
    while (1) {
        my @usable = grep { !%allowed || $allowed{$_} } $self->{api}->call(GET => 'gateways')->{running}->@*;
        $deadline //= clock_gettime(CLOCK_MONOTONIC) + GATEWAYS_WITHIN_SECONDS;
        return @usable if @usable >= min(PATHS, keys(%allowed) || PATHS) || clock_gettime(CLOCK_MONOTONIC) >= $deadline;
        sleep(PAUSE_SECONDS);
    }
}

# Prefers a gateway on the node itself.
my sub choose_gateways($self, $name) {
    my %rank = map { $_ => ($_ eq $self->{node} ? '' : sha256("$name $_")) } usable_gateways($self);
    my @usable = sort { $rank{$a} cmp $rank{$b} } keys %rank or die "none of Weir's gateways for Proxmox is running\n";
    warn "'$name' gets only one path, through the gateway @usable\n" if @usable == 1;
    return [splice(@usable, 0, PATHS)];
}

my sub is_in_use($attachment) {
    return $attachment && $attachment->{nvme} && PVE::Storage::Custom::Weir::Host::is_in_use($attachment->{nvme});
}

# Whether a program on this node has the disk open, or a task has claimed it and may yet open it.
my sub is_needed($self, $volume) {
    return PVE::Storage::Custom::Weir::Host::is_claimed($volume->{name}) || is_in_use(own_of($self, $volume));
}

# Only this node uses its attachment, so Weir is not asked whether that has a client. It could not say while a gateway is away.
# Even if the node has no attachment, this calls off a request for one that was given up.
my sub end_own($self, $volume) {
    my $own = own_of($self, $volume);
    PVE::Storage::Custom::Weir::Host::disconnect($volume->{name}, $own && $own->{nvme});
    return $volume->change(DELETE => "/attachments/$self->{node}");
}

# Returns this node's addresses towards the attachment's portals, unless Weir would serve them all. It learns a single one by itself.
my sub undeclared_addresses($attachment) {
    my $target = $attachment->{nvme} or return undef;
    my $own = PVE::Storage::Custom::Weir::Host::addresses_towards($target);
    my %known = map { $_ => 1 } ($target->{host}{addresses} // [])->@*;
    return @$own > 1 && grep({ !$known{$_} } @$own) ? $own : undef;
}

my sub attach($self, $volume, $tries, $addresses) {
    PVE::Storage::Custom::Weir::Host::disconnect($volume->{name}, undef);
    my $mode = $volume->{attachments}->@* ? 'migrate' : 'exclusive';
    my $new = { gateways => choose_gateways($self, $volume->{name}), hypervisor => $self->{node}, mode => $mode };
    # A gateway may have stopped since it was listed.
    my @worth_another_look = ('already_attached', $tries < MAX_CHOICES ? 'no_such_gateway' : ());
    my $put = sub($body, @unless) { $volume->change(PUT => "/attachments/$self->{node}", $body, @worth_another_look, @unless) };
    # Until an upgrade has been finished, Weir learns the host only when it connects.
    my $host = { PVE::Storage::Custom::Weir::Host::identity()->%*, addresses => $addresses };
    my $made = $put->({ %$new, host => $host }, 'needs_upgrade') // return $put->($new);
    # Only an attachment tells the portals, so a node with several addresses makes a second one.
    return undeclared_addresses($made) ? undef : $made;
}

# That is so once the node has been installed anew.
my sub is_for_another_host($attachment) {
    my ($known, $own) = ($attachment->{nvme} && $attachment->{nvme}{host}, PVE::Storage::Custom::Weir::Host::identity());
    return $known && grep { lc($known->{$_} // $own->{$_}) ne lc($own->{$_}) } qw(nqn id);
}

# A disk `$is_shared` if several tasks may work with it at once.
sub activate($self, $name, $is_shared) {
    my $turn = PVE::Storage::Custom::Weir::Host::take_turn($name);
    my $volume = find($self, $name) or die "Weir has no volume '$name'\n";
    my ($first_revision, $tries, $addresses) = ($volume->{attachments_revision}, 0, []);
    my $own = $volume->settle(sub {
        my $own = own_of($self, $volume) or return attach($self, $volume, ++$tries, $addresses);
        my $undeclared = undeclared_addresses($own);
        $addresses = $undeclared // $addresses;
        if (($own != $volume->{attachments}[-1] || is_for_another_host($own) || $undeclared) && !is_needed($self, $volume)) {
            # A write through a later attachment would end this one, as when a guest migrates back to a node that crashed.
            end_own($self, $volume);
        } elsif ($volume->{attachments_revision} == $first_revision) {
            # It may be here only because a request to end it has not arrived yet.
            $volume->call_off_requests();
        } else {
            return $own;
        }
        return undef;
    });
    if (!$own->{nvme} || $own->{nvme}{tls_key}) {
        $volume = find($self, $name);
        $volume->settle(sub { end_own($self, $volume) }) if $volume;
        die "Weir's gateways @{$own->{gateways}} serve no NVMe/TCP without TLS: each needs --nvme and --nvme-from\n";
    }
    PVE::Storage::Custom::Weir::Host::connect_to($name, $own->{nvme});
    PVE::Storage::Custom::Weir::Host::claim($name) if $is_shared;
}

# A disk that a program has open stays, since Proxmox also deactivates what a backup or a clone has done with.
sub deactivate($self, $name) {
    my $turn = PVE::Storage::Custom::Weir::Host::take_turn($name);
    PVE::Storage::Custom::Weir::Host::drop_claim($name);
    return if PVE::Storage::Custom::Weir::Host::is_claimed($name);
    my $volume = find($self, $name) or return PVE::Storage::Custom::Weir::Host::disconnect($name, undef);
    $volume->settle(sub { is_needed($self, $volume) || end_own($self, $volume) });
}

# Ends one attachment that another node has left behind, or returns true if there is none. Only Weir can tell whether an
# attachment is in use, since a guest may be waiting for a gateway that is silent.
my sub has_no_others($self, $volume) {
    my ($other) = grep { ($_->{key} // '') ne $self->{node} } reverse($volume->{attachments}->@*) or return 1;
    my ($key) = ($other->{key} // '') =~ /^([\w.-]+)\z/a
        or die "'$volume->{name}' is in use: it was attached with `weir volume attach`\n";
    $volume->change(DELETE => "/attachments/$key?if_unused=true");
    return 0;
}

# Fails if a rollback would, once this node's guest has stopped.
sub prepare_rollback($self, $volume, $snapshot) {
    $volume->settle(sub { has_no_others($self, $volume) });
    $volume->check_rollback($snapshot, $self->{node});
}

# Ends all attachments, and then takes a step that needs that. It fails if any node uses the volume.
my sub once_detached($self, $volume, $step) {
    my $turn = PVE::Storage::Custom::Weir::Host::take_turn($volume->{name});
    PVE::Storage::Custom::Weir::Host::drop_claim($volume->{name});
    $volume->settle(sub {
        my $own = own_of($self, $volume);
        die "'$volume->{name}' is in use on this node\n" if is_needed($self, $volume);
        has_no_others($self, $volume) or return undef;
        if ($own) {
            end_own($self, $volume);
            return undef;
        }
        PVE::Storage::Custom::Weir::Host::disconnect($volume->{name}, undef);
        return $step->();
    });
}

sub change_detached($self, $volume, @change) {
    once_detached($self, $volume, sub { $volume->change(@change) });
}

# Does all of a rollback but its last step, and fails if that would.
sub begin_rollback($self, $volume, $snapshot) {
    once_detached($self, $volume, sub { $volume->check_rollback($snapshot, $self->{node}); 1 });
}

# Returns once this node's disk has the size, if the node has the volume.
sub await_size($self, $name, $bytes) {
    my $own = own_of($self, find($self, $name));
    PVE::Storage::Custom::Weir::Host::await_size($own->{nvme}, $bytes) if $own && $own->{nvme};
}

1;
