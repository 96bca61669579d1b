package PVE::Storage::Custom::WeirPlugin;

# The storage type `weir`. The disk `vm-100-disk-0` is Weir's volume `TENANT.vm-100-disk-0`, and is used over NVMe/TCP.
#
# Later versions of Proxmox pass further arguments, which each method therefore ignores.

use v5.36;

use List::Util qw(any min);

use PVE::INotify;
use PVE::Storage::Custom::Weir::Api;
use PVE::Storage::Custom::Weir::Attachments;
use PVE::Storage::Custom::Weir::Host;
use PVE::Storage::Custom::Weir::Volume;

use base qw(PVE::Storage::Plugin);

use constant {
    NEWEST_API => 17,
    # Every storage of a node waits while one is asked for its status.
    STATUS_SECONDS => 3,
    VOLUME => 'PVE::Storage::Custom::Weir::Volume',
};

my $NAME = qr/[A-Za-z0-9][A-Za-z0-9._-]*/;

sub api(@) { return min(PVE::Storage::APIVER(), NEWEST_API) }

sub type(@) { return 'weir' }

sub plugindata(@) {
    return {
        content => [{ images => 1 }, { images => 1 }],
        format => [{ raw => 1 }, 'raw'],
        'sensitive-properties' => {},
        meta => { 'display-name' => 'Weir' },
    };
}

sub properties(@) {
    return {
        'weir-api' => { description => "The servers of Weir's HTTP API, each as HOST or HOST:PORT.", type => 'string' },
        'weir-tenant' => {
            description => "Whose the volumes are in Weir. No other storage or Proxmox cluster may have this one.",
            type => 'string',
            pattern => '[A-Za-z0-9][A-Za-z0-9_-]{0,63}',
        },
        'weir-credentials' => {
            description => "The directory from `weir ca issue platform`. By default it is /etc/pve/priv/weir.",
            type => 'string',
        },
        'weir-gateways' => { description => "The gateways to use. By default, all that run.", type => 'string' },
        'weir-copies' => {
            description => "How many copies the data of new disks gets.",
            type => 'integer',
            minimum => 2,
            maximum => 3,
            default => 3,
        },
        'weir-compress' => {
            description => "Whether the data of new disks is compressed as it goes cold.",
            type => 'boolean',
            default => 1,
        },
        'weir-flash' => {
            description => "Whether all of each new disk is kept on flash, only what is read most, or nothing.",
            type => 'string',
            enum => [qw(always auto never)],
            default => 'auto',
        },
    };
}

sub options(@) {
    my @optional = qw(weir-credentials weir-gateways weir-copies weir-compress weir-flash
        nodes disable content shared bwlimit);
    return { 'weir-api' => {}, 'weir-tenant' => { fixed => 1 }, map { $_ => { optional => 1 } } @optional };
}

# Proxmox would otherwise migrate a guest by copying its disks onto themselves, and then delete the source.
sub check_config($class, $storeid, $config, $create, @rest) {
    my $checked = $class->SUPER::check_config($storeid, $config, $create, @rest);
    $checked->{shared} = 1 if $create || exists($checked->{shared});
    return $checked;
}

my sub client($scfg, @patience) {
    my $credentials = $scfg->{'weir-credentials'} // '/etc/pve/priv/weir';
    return PVE::Storage::Custom::Weir::Api->new($scfg->{'weir-api'}, $credentials, @patience);
}

my sub plain($text) {
    return $text =~ /^($NAME)\z/ ? $1 : die "Weir cannot use the name '$text'\n";
}

my sub attachments($scfg) {
    my @gateways = grep { length } split(/[\s,;]+/, $scfg->{'weir-gateways'} // '');
    return PVE::Storage::Custom::Weir::Attachments->new(client($scfg), plain(PVE::INotify::nodename()), \@gateways);
}

sub parse_volname($class, $volname, @) {
    my ($name, $kind, $vmid) = $volname =~ /^((vm|base)-(\d+)-$NAME)\z/a or die "'$volname' is not the name of a Weir disk\n";
    return ('images', $name, $vmid, undef, undef, $kind eq 'base', 'raw');
}

my sub name_of($scfg, $volname) {
    return plain($scfg->{'weir-tenant'}) . '.' . (__PACKAGE__->parse_volname($volname))[1];
}

# Proxmox's own snapshots, such as `__base__`, may begin with a character that no name in Weir does.
my sub snapshot_of($snapname) {
    return plain("pve-$snapname");
}

my sub find($scfg, $volname) {
    return VOLUME->find(client($scfg), name_of($scfg, $volname));
}

my sub get($scfg, $volname) {
    return find($scfg, $volname) // die "there is no disk '$volname'\n";
}

my sub has_snapshot($scfg, $volname, $snapname) {
    return defined(VOLUME->find_snapshot(client($scfg), name_of($scfg, $volname), snapshot_of($snapname)));
}

# The API would take a volume that is like the new one for the work of an earlier try.
my sub create($scfg, $volname, %new) {
    die "disk '$volname' already exists\n" if find($scfg, $volname);
    client($scfg)->call(PUT => 'volumes/' . name_of($scfg, $volname), { %new, tenant => $scfg->{'weir-tenant'} });
    return $volname;
}

my sub rename_to($scfg, $volname, $new) {
    my $volume = get($scfg, $volname);
    my $to = { name => name_of($scfg, $new), lasting_id => $volume->{lasting_id} };
    attachments($scfg)->change_detached($volume, POST => '/rename', $to);
    return $new;
}

sub activate_storage(@) { return 1 }

sub on_add_hook($class, $storeid, $scfg, @) {
    $class->status($storeid, $scfg);
    return undef;
}

# A disk and its clones stay in one cell, so the storage is as full as its fullest cell.
sub status($class, $storeid, $scfg, @) {
    # This is the only call that Proxmox makes regularly.
    PVE::Storage::Custom::Weir::Host::begin_adding_missing_paths();
    my $policies = client($scfg, STATUS_SECONDS)->call(GET => 'capacity')->{tightest}
        // die "Weir's API is older than this plugin: upgrade its servers\n";
    my ($room) = grep { $_->{copies} == ($scfg->{'weir-copies'} // 3) } @$policies;
    return ($room->{free_bytes} + $room->{used_bytes}, $room->@{qw(free_bytes used_bytes)}, 1);
}

sub list_images($class, $storeid, $scfg, $vmid = undef, $vollist = undef, @) {
    my ($api, $tenant, @images) = (client($scfg), plain($scfg->{'weir-tenant'}));
    for (my $after = ''; defined($after);) {
        my $page = $api->call(GET => "volumes?tenant=$tenant&limit=1000&after=$after");
        for my $volume ($page->{items}->@*) {
            my ($volname, $owner) = $volume->{name} =~ /^\Q$tenant\E\.((?:vm|base)-(\d+)-$NAME)\z/a or next;
            my $volid = "$storeid:$volname";
            next if $vollist ? !any { $_ eq $volid } @$vollist : defined($vmid) && $vmid ne $owner;
            my ($size, $used) = map { /^(\d+)\z/a ? $1 + 0 : 0 } $volume->@{qw(size_bytes stored_bytes)};
            push @images, { volid => $volid, vmid => $owner, format => 'raw', size => $size, used => $used };
            $images[-1]{notes} = sprintf('compression saves %.1f MiB', $volume->{saved_bytes} / 2**20)
                if $volume->{saved_bytes};
        }
        $after = defined($page->{next}) ? plain($page->{next}) : undef;
    }
    return \@images;
}

sub volume_size_info($class, $scfg, $storeid, $volname, @) {
    my ($size, $used) = map { /^(\d+)\z/a ? $1 + 0 : 0 } get($scfg, $volname)->@{qw(size_bytes stored_bytes)};
    return wantarray ? ($size, 'raw', $used, undef) : $size;
}

# An API server of 0.3 knows neither classes nor compression, so the usual settings are left out.
sub unusual_settings($scfg) {
    my ($class, $compresses) = ($scfg->{'weir-flash'} // 'auto', $scfg->{'weir-compress'} // 1);
    return ($class eq 'auto' ? () : (flash => $class), $compresses ? () : (compress => \0));
}

sub alloc_image($class, $storeid, $scfg, $vmid, $format, $name, $size_kib, @) {
    die "Weir holds only raw disks, and not '$format'\n" if $format ne 'raw';
    die "the name '$name' must begin with 'vm-$vmid-'\n" if $name && $name !~ /^vm-$vmid-/;
    my $copies = 0 + ($scfg->{'weir-copies'} // 3);
    $name ||= $class->find_free_diskname($storeid, $scfg, $vmid, $format);
    return create($scfg, $name, size_bytes => $size_kib * 1024, copies => $copies, unusual_settings($scfg));
}

# A clone does not depend on its source, so its name need not say what that was.
sub clone_image($class, $scfg, $storeid, $volname, $vmid, $snapname = undef, @) {
    my $source = name_of($scfg, $volname) . ($snapname ? '@' . snapshot_of($snapname) : '');
    return create($scfg, $class->find_free_diskname($storeid, $scfg, $vmid, 'raw'), source => $source);
}

sub create_base($class, $storeid, $scfg, $volname, @) {
    die "'$volname' is a template's disk already\n" if $volname =~ /^base-/;
    return rename_to($scfg, $volname, $volname =~ s/^vm-/base-/r);
}

sub rename_volume($class, $scfg, $storeid, $volname, $vmid, $new = undef, @) {
    return "$storeid:" . rename_to($scfg, $volname, $new || $class->find_free_diskname($storeid, $scfg, $vmid, 'raw'));
}

sub free_image($class, $storeid, $scfg, $volname, @) {
    my $volume = VOLUME->find_for_good(client($scfg), name_of($scfg, $volname)) // return undef;
    attachments($scfg)->change_detached($volume, DELETE => '?with_snapshots=true');
    return undef;
}

sub volume_resize($class, $scfg, $storeid, $volname, $bytes, $running = undef, $snapname = undef, @) {
    die "a snapshot cannot be resized\n" if $snapname;
    get($scfg, $volname)->grow($bytes);
    attachments($scfg)->await_size(name_of($scfg, $volname), $bytes);
    return 1;
}

sub volume_snapshot($class, $scfg, $storeid, $volname, $snapname, @) {
    die "'$volname' has a snapshot '$snapname' already\n" if has_snapshot($scfg, $volname, $snapname);
    get($scfg, $volname)->take_snapshot(snapshot_of($snapname));
    return undef;
}

sub volume_snapshot_delete($class, $scfg, $storeid, $volname, $snapname, @) {
    my $volume = find($scfg, $volname) // return undef;
    $volume->delete_snapshot(snapshot_of($snapname));
    return undef;
}

# The disks that have passed their checks for a rollback which has not begun: by its snapshot, and then by volume. Proxmox
# gives each VM's rollback a process of its own, and the number in a disk's name need not be that of its VM.
my %passed;

# Proxmox asks this of all of a VM's disks before it rolls one back. It stops the VM only afterwards.
sub volume_rollback_is_possible($class, $scfg, $storeid, $volname, $snapname, @) {
    # A refusal ends the rollback.
    my $earlier = delete($passed{$snapname}) // {};
    die "'$volname' has no snapshot '$snapname'\n" if !has_snapshot($scfg, $volname, $snapname);
    attachments($scfg)->prepare_rollback(get($scfg, $volname), snapshot_of($snapname));
    $passed{$snapname} = { %$earlier, name_of($scfg, $volname) => [$scfg, $volname] };
    return 1;
}

sub volume_snapshot_rollback($class, $scfg, $storeid, $volname, $snapname, @) {
    # Stopping the VM may have taken minutes, and lets a drain move its disks. Whatever still has one open is not the VM.
    my $disks = delete($passed{$snapname}) // {};
    for my $disk ($disks->{ name_of($scfg, $volname) } ? values(%$disks) : ()) {
        attachments($disk->[0])->begin_rollback(get(@$disk), snapshot_of($snapname));
    }
    my $volume = get($scfg, $volname);
    my $to = { snapshot => snapshot_of($snapname), volume_id => $volume->{id} };
    attachments($scfg)->change_detached($volume, POST => '/rollback', $to);
    return undef;
}

sub rename_snapshot(@) { die "Weir cannot rename a snapshot\n" }

sub volume_has_feature($class, $scfg, $feature, $storeid, $volname, $snapname = undef, @) {
    my %features = (
        snap => [qw(snapshot clone)],
        base => [qw(clone copy sparseinit)],
        current => [qw(snapshot template copy sparseinit rename)],
    );
    my $kind = $snapname ? 'snap' : ($class->parse_volname($volname))[5] ? 'base' : 'current';
    return (any { $_ eq $feature } $features{$kind}->@*) ? 1 : undef;
}

sub path($class, $scfg, $volname, $storeid = undef, $snapname = undef, @) {
    die "a snapshot on Weir is read by making a linked clone of it\n" if $snapname;
    my $path = PVE::Storage::Custom::Weir::Host::path_of(name_of($scfg, $volname));
    return wantarray ? ($path, ($class->parse_volname($volname))[2], 'images') : $path;
}

# A snapshot is activated before it is cloned, which needs no disk.
sub activate_volume($class, $storeid, $scfg, $volname, $snapname = undef, @) {
    my $is_template = ($class->parse_volname($volname))[5];
    attachments($scfg)->activate(name_of($scfg, $volname), $is_template) if !$snapname;
    return 1;
}

sub deactivate_volume($class, $storeid, $scfg, $volname, $snapname = undef, @) {
    attachments($scfg)->deactivate(name_of($scfg, $volname)) if !$snapname;
    return 1;
}

sub map_volume($class, $storeid, $scfg, $volname, $snapname = undef, @) {
    $class->activate_volume($storeid, $scfg, $volname, $snapname);
    return scalar($class->path($scfg, $volname, $storeid, $snapname));
}

1;
