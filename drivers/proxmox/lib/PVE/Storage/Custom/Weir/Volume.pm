package PVE::Storage::Custom::Weir::Volume;

# A volume as it was last seen, with the API's fields. Every change of a volume goes through here.
#
# Each request names what it has seen, so that Weir refuses it once its reasons no longer hold, even with a newer tag.

use v5.36;

use Time::HiRes qw(sleep);

use constant {
    # A node that has disconnected may be listed as a client for a moment longer.
    LINGER_SECONDS => 5,
    MAX_LOOKS => 50,
    MAX_PAUSE_SECONDS => 0.2,
};

# Returns undef if there is no such volume.
sub find($class, $api, $name) {
    my $fields = $api->call(GET => "volumes/$name", undef, unless => ['no_such_volume']) or return undef;
    return bless { %$fields, api => $api, name => $name }, $class;
}

# Works like `find`, and makes sure that no creation which was given up lands after it has found nothing.
sub find_for_good($class, $api, $name) {
    return $class->find($api, $name) // do {
        $api->call(DELETE => "volumes/$name/attachments/call_off");
        $class->find($api, $name);
    };
}

my sub untainted($number) {
    return $number =~ /^([\d.]+)\z/a ? $1 : die "Weir has given '$number' for a number\n";
}

my sub once_unused($self, $method, $below, $body, @unless) {
    my @how = (wait_out => 'volume_in_use', seconds => LINGER_SECONDS, unless => \@unless);
    return $self->{api}->call($method, "volumes/$self->{name}$below", $body, @how);
}

# Runs `$step` until it returns something true, and looks at the volume again before each further try.
sub settle($self, $step) {
    for my $looks (1 .. MAX_LOOKS) {
        my $outcome = $step->();
        return $outcome if $outcome;
        sleep(rand(MAX_PAUSE_SECONDS)) if $looks > 1;
        my $now = ref($self)->find($self->@{qw(api name)});
        die "'$self->{name}' has been deleted or renamed meanwhile\n" if !$now || $now->{lasting_id} ne $self->{lasting_id};
        %$self = %$now;
    }
    die "others keep changing '$self->{name}'\n";
}

# Makes a change only if the volume is as it was seen, and otherwise returns undef. `$below` follows the volume's path.
sub change($self, $method, $below, $body = undef, @unless) {
    my %seen = (id => $self->{lasting_id}, revision => $self->{attachments_revision});
    $seen{settings_revision} = $self->{settings_revision} if $below !~ m{^/attachments};
    $below .= ($below =~ /\?/ ? '&' : '?') . "$_=" . untainted($seen{$_}) for sort keys %seen;
    return once_unused($self, $method, $below, $body, qw(attachments_changed volume_changed), @unless);
}

# Makes sure that no request which has seen the volume like this is carried out. No host has a name like this key.
sub call_off_requests($self) {
    $self->change(DELETE => '/attachments/call_off');
}

sub grow($self, $bytes) {
    $self->settle(sub { $self->change(PUT => '/size', { size_bytes => 0 + $bytes }) });
}

# Fails as a rollback would now, if the attachment with the key `$leaving` were ended first.
sub check_rollback($self, $snapshot, $leaving) {
    once_unused($self, GET => "/rollback?snapshot=$snapshot&leaving=$leaving", undef);
}

sub take_snapshot($self, $name) {
    $self->settle(sub { $self->change(PUT => "/snapshots/$name") });
}

# Returns undef if there is no such snapshot.
sub find_snapshot($class, $api, $volume, $name) {
    return $api->call(GET => "volumes/$volume/snapshots/$name", undef, unless => [qw(no_such_volume no_such_snapshot)]);
}

sub delete_snapshot($self, $name) {
    $self->settle(sub { $self->call_off_requests() });
    my $snapshot = $self->find_snapshot($self->@{qw(api name)}, $name) or return;
    once_unused($self, DELETE => "/snapshots/$name?id=" . untainted($snapshot->{id}), undef);
}

1;
