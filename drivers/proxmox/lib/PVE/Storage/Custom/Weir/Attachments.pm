package PVE::Storage::Custom::Weir::Attachments;

# Keeps one attachment for each volume and node, with the node's name as its key.
#
# Proxmox does not say why it activates a volume: starts, backups, clones and the targets of migrations look alike. So
# no activation ends another node's attachment. That ends when its node deactivates the volume, or this one writes.

use v5.36;

use Digest::SHA qw(sha256);

use PVE::Storage::Custom::Weir::Host;

use constant PATHS => 2;

# `$gateways` lists those that may be used. If it is empty, any that is running may.
sub new($class, $api, $node, $gateways) {
    return bless { api => $api, node => $node, gateways => $gateways }, $class;
}

my sub all($self, $name) {
    my $volume = $self->{api}->call(GET => "volumes/$name", undef, unless => 'no_such_volume');
    return $volume ? $volume->{attachments}->@* : ();
}

my sub own_among($self, @attachments) {
    my ($own) = grep { ($_->{key} // '') eq $self->{node} } @attachments;
    return $own;
}

# Prefers a gateway on the node itself.
my sub choose_gateways($self, $name) {
    my %allowed = map { $_ => 1 } $self->{gateways}->@*;
    my %rank = map { $_ => ($_ eq $self->{node} ? '' : sha256("$name $_")) }
        grep { !%allowed || $allowed{$_} } $self->{api}->call(GET => 'gateways')->{running}->@*;
    my @usable = sort { $rank{$a} cmp $rank{$b} } keys %rank or die "none of Weir's gateways for Proxmox is running\n";
    return [splice(@usable, 0, PATHS)];
}

my sub end($self, $name, $attachment) {
    PVE::Storage::Custom::Weir::Host::disconnect($name, $attachment && $attachment->{nvme});
    $self->{api}->call(DELETE => "volumes/$name/attachments/$self->{node}") if $attachment;
}

my sub is_in_use($attachment) {
    return $attachment && $attachment->{nvme} && PVE::Storage::Custom::Weir::Host::is_in_use($attachment->{nvme});
}

sub activate($self, $name) {
    my @all = all($self, $name);
    my $own = own_among($self, @all);
    # A write through a later attachment would end this one, as when a guest migrates back to a node that has crashed.
    if (!$own || $own != $all[-1] && !is_in_use($own)) {
        end($self, $name, $own);
        my $mode = @all ? 'migrate' : 'exclusive';
        my $new = { gateways => choose_gateways($self, $name), hypervisor => $self->{node}, mode => $mode };
        $own = $self->{api}->call(PUT => "volumes/$name/attachments/$self->{node}", $new);
    }
    if (!$own->{nvme} || $own->{nvme}{tls_key}) {
        end($self, $name, $own);
        die "Weir's gateways @{$own->{gateways}} serve no NVMe/TCP without TLS: each needs --nvme and --nvme-from\n";
    }
    PVE::Storage::Custom::Weir::Host::connect_to($name, $own->{nvme});
}

# A disk that a program has open stays, since Proxmox also deactivates what a backup or a clone has done with.
sub deactivate($self, $name) {
    my $own = own_among($self, all($self, $name));
    end($self, $name, $own) if !is_in_use($own);
}

# Also ends the attachments that other nodes have left behind, if the volume has no client.
sub release($self, $name) {
    $self->deactivate($name);
    my @keys = map { ($_->{key} // '') =~ /^([\w.-]+)\z/a } all($self, $name);
    return if !@keys || $self->{api}->call(GET => "volumes/$name/clients")->{clients}->@*;
    $self->{api}->call(DELETE => "volumes/$name/attachments/$_") for @keys;
}

# Returns once this node's disk has the size, if the node has the volume.
sub await_size($self, $name, $bytes) {
    my $own = own_among($self, all($self, $name));
    PVE::Storage::Custom::Weir::Host::await_size($own->{nvme}, $bytes) if $own && $own->{nvme};
}

1;
