package PVE::Storage::Custom::Weir::Host;

# This machine's NVMe/TCP connections. A target is what the API says of an attachment: its `nqn`, `uuid` and `portals`.

use v5.36;

use Fcntl qw(:flock O_WRONLY);
use IO::Handle;
use IO::Socket::IP;
use POSIX ();
use Socket qw(SOCK_DGRAM);
use Time::HiRes qw(sleep);

use constant {
    # Proxmox asks for a volume's path before it is activated, and the kernel's names are not known by then.
    LINKS => '/dev/weir',
    # The kernel gives a disk's name to the next one, so those links lead to udev's, which go with the disk.
    BY_ID => '/dev/disk/by-id',
    LOCKS => '/run/weir-proxmox',
    IDENTITY => '/etc/nvme',
    PROGRAMS => '/usr/sbin:/usr/bin',
    WAIT_SECONDS => 10,
    POLL_SECONDS => 0.05,
    PROBE_LOOKS => 10,
    PROBE_PAUSE_SECONDS => 0.2,
    LISTEN_SECONDS => 1,
    SECTOR_BYTES => 512,
};

sub path_of($name) {
    return LINKS . "/$name";
}

my sub read_line($path) {
    open(my $file, '<', $path) or return '';
    my $line = <$file> // '';
    return $line =~ s/\s+\z//r;
}

# Returns the names in a directory that match. They are untainted, since Proxmox runs Perl with -T.
my sub entries($directory, $pattern) {
    opendir(my $handle, $directory) or return;
    return map { /^($pattern)\z/a } readdir($handle);
}

my sub wait_for($what, $look) {
    for (1 .. WAIT_SECONDS / POLL_SECONDS) {
        my $found = $look->();
        return $found if $found;
        sleep(POLL_SECONDS);
    }
    die "gave up waiting for $what\n";
}

my sub write_line($path, $line) {
    sysopen(my $file, $path, O_WRONLY) or return 0;
    return defined(syswrite($file, $line));
}

# The lock lasts as long as the handle that is returned. With LOCK_NB there is none if another process is in the way.
my sub locked($name, $mode) {
    mkdir(LOCKS, 0700);
    open(my $file, '+>>', LOCKS . "/$name") or die "cannot open the lock '$name': $!\n";
    until (flock($file, $mode)) {
        return undef if $!{EWOULDBLOCK};
        die "cannot take the lock '$name': $!\n" if !$!{EINTR};
    }
    return $file;
}

# Keeps this node's other tasks from connecting or disconnecting the volume, until what it returns is dropped.
sub take_turn($name) {
    return locked("turn-$name", LOCK_EX);
}

# A task may open a disk long after it has activated it. So it has a claim from then until it deactivates it, or ends.
my %claims;

sub claim($name) {
    $claims{$name} //= locked("claims-$name", LOCK_SH);
}

sub drop_claim($name) {
    # A daemon shares its claims with the tasks that it forks, so to close the handle would not be enough.
    flock(delete($claims{$name}) // return, LOCK_UN);
}

sub is_claimed($name) {
    return !locked("claims-$name", LOCK_EX | LOCK_NB);
}

my sub split_portal($portal) {
    my ($address, $port) = $portal =~ /^\[?(\w[\w.:-]*|::[\w:]*)\]?:(\d+)\z/a or die "'$portal' is not a portal\n";
    return ($address, $port);
}

# Returns the addresses from which the kernel would connect to the portals. A datagram socket finds that out, and sends nothing.
sub addresses_towards($target) {
    my %addresses;
    for my $portal ($target->{portals}->@*) {
        my ($address, $port) = split_portal($portal);
        my $socket = IO::Socket::IP->new(PeerHost => $address, PeerPort => $port, Type => SOCK_DGRAM) or next;
        $addresses{ $socket->sockhost() } = 1;
    }
    return [sort keys %addresses];
}

# Returns this node's `nqn` and `id`, by which Weir knows it. What `nvme connect` would otherwise draw anew is made to last.
sub identity() {
    my $lock = locked('identity', LOCK_EX);
    my %identity;
    for my $part (qw(id nqn)) {
        my $path = IDENTITY . "/host$part";
        if (read_line($path) eq '') {
            my $new = $identity{id} ? "nqn.2014-08.org.nvmexpress:uuid:$identity{id}" : read_line('/proc/sys/kernel/random/uuid');
            mkdir($_) for '/etc', IDENTITY;
            open(my $file, '>', $path) or die "cannot make $path: $!\n";
            print($file "$new\n") && $file->flush() && $file->sync() or die "cannot write $path: $!\n";
        }
        ($identity{$part}) = read_line($path) =~ /^([\w.:-]+)\z/a or die "$path is unusable\n";
    }
    return \%identity;
}

my sub controllers($target) {
    return grep { read_line("$_/subsysnqn") eq $target->{nqn} }
        map { "/sys/class/nvme/$_" } entries('/sys/class/nvme', qr/nvme\d+/);
}

my sub disks_by_uuid() {
    return map { (read_line("/sys/block/$_/uuid") => $_) } entries('/sys/block', qr/nvme\d+n\d+/);
}

# Returns the kernel's name for the target's disk, if it is connected.
sub disk_of($target) {
    my %disks = disks_by_uuid();
    return $disks{ $target->{uuid} };
}

my sub is_open($disk) {
    return 1 if entries("/sys/block/$disk/holders", qr/\w.*/);
    for my $process (entries('/proc', qr/\d+/)) {
        my @open = map { readlink("/proc/$process/fd/$_") // () } entries("/proc/$process/fd", qr/\d+/);
        return 1 if grep { m{^/dev/$disk(?:p\d+)?\z} } @open;
    }
    return 0;
}

# udev and LVM open a disk for a moment whenever a writer has closed it, and that does not count.
sub is_in_use($target) {
    my $disk = disk_of($target) or return 0;
    for (1 .. PROBE_LOOKS) {
        return 0 if !is_open($disk);
        sleep(PROBE_PAUSE_SECONDS);
    }
    return 1;
}

my sub udev_link_of($target) {
    my ($uuid) = $target->{uuid} =~ /^([[:xdigit:]-]+)\z/a or die "Weir has named an unusable disk\n";
    return BY_ID . "/nvme-uuid.$uuid";
}

# Returns as much of the target as a volume's link tells.
my sub linked_target($name) {
    return (readlink(path_of($name)) // '') =~ m{/nvme-uuid\.([[:xdigit:]-]+)\z}a ? { uuid => $1 } : undef;
}

my sub set_link($link, $to) {
    symlink($to, "$link~$$") && rename("$link~$$", $link) or die "cannot make $link: $!\n";
}

# udev can lag by minutes, as when it probes a disk that does not answer. So its links are also made and removed here.
my sub link_disk($name, $target) {
    my $lock = locked('links', LOCK_EX);
    my $disk = disk_of($target);
    return 0 if !$disk || !-e "/dev/$disk";
    mkdir($_) for LINKS, '/dev/disk', BY_ID;
    set_link(udev_link_of($target), "../../$disk");
    set_link(path_of($name), udev_link_of($target));
    return 1;
}

my sub unlink_gone_disks() {
    my $lock = locked('links', LOCK_EX);
    my %disks = disks_by_uuid();
    for my $name (entries(LINKS, qr/\w[\w.-]*/)) {
        if (my $target = linked_target($name)) {
            my ($link, $disk) = (udev_link_of($target), $disks{ $target->{uuid} });
            # What a link says would taint the whole statement.
            my $is_right = $disk && (readlink($link) // '') eq "../../$disk";
            unlink($link) if !$is_right;
        }
        unlink(path_of($name)) if !-e path_of($name);
    }
}

my sub nqn_of($target) {
    my ($nqn) = $target->{nqn} =~ /^([\w.:-]+)\z/a or die "Weir has named an unusable subsystem\n";
    return $nqn;
}

# Connects to every portal that has no controller yet and `$is_worth_trying`. The kernel retries only a path that has once worked,
# so the others are noted in a file, and returned.
my sub add_paths($name, $target, $is_worth_trying) {
    my ($nqn, $host) = (nqn_of($target), identity());
    local $ENV{PATH} = PROGRAMS;
    my @missing;
    for my $portal ($target->{portals}->@*) {
        my ($address, $port) = split_portal($portal);
        next if grep { read_line("$_/address") =~ /^traddr=\Q$address\E,trsvcid=$port\b/ } controllers($target);
        # However long Weir is away, the guest waits and gets no error.
        my @options = ("--traddr=$address", "--trsvcid=$port", "--nqn=$nqn", '--ctrl-loss-tmo=-1', '--reconnect-delay=1');
        push @options, "--hostnqn=$host->{nqn}", "--hostid=$host->{id}";
        push @missing, $portal if !$is_worth_trying->($address, $port) || system('nvme', 'connect', '--transport=tcp', @options);
    }
    @missing ? set_link(LOCKS . "/missing-$name", "$nqn @missing") : unlink(LOCKS . "/missing-$name");
    return @missing;
}

my sub lacking_paths() {
    return map { s/^missing-//r } entries(LOCKS, qr/missing-[\w.-]+/);
}

sub add_missing_paths() {
    my $alone = locked('adding-paths', LOCK_EX | LOCK_NB) or return;
    my %listens;
    # The kernel would wait for minutes for a machine that does not answer.
    my $listens = sub($address, $port) {
        $listens{"$address $port"} //= !!IO::Socket::IP->new(PeerHost => $address, PeerPort => $port, Timeout => LISTEN_SECONDS);
    };
    for my $name (lacking_paths()) {
        my $turn = locked("turn-$name", LOCK_EX | LOCK_NB) or next;
        my ($nqn, @portals) = split(' ', readlink(LOCKS . "/missing-$name") // next);
        add_paths($name, { nqn => $nqn, portals => controllers({ nqn => $nqn }) ? \@portals : [] }, $listens);
    }
}

# The kernel waits for a minute for a gateway that listens and does not answer, and no signal ends that. So a process of its own
# tries, which keeps none of the caller's pipes, sockets or claims.
sub begin_adding_missing_paths() {
    return if !lacking_paths();
    my $child = fork() // return;
    return waitpid($child, 0) if $child;
    if (!fork()) {
        my $nothing = POSIX::open('/dev/null', POSIX::O_RDWR);
        POSIX::dup2($nothing, $_) for entries('/proc/self/fd', qr/\d+/);
        eval { add_missing_paths() };
    }
    POSIX::_exit(0);
}

# One path is enough.
sub connect_to($name, $target) {
    local $ENV{PATH} = PROGRAMS;
    system('modprobe', 'nvme-tcp') if !-d '/sys/module/nvme_tcp';
    unlink_gone_disks();
    set_link(LOCKS . "/subsystem-$name", nqn_of($target));
    warn "'$name' has no path through $_ yet\n" for add_paths($name, $target, sub(@) { 1 });
    die "cannot connect to '$name' at any of @{$target->{portals}}\n" if !controllers($target);
    wait_for("the disk of '$name'", sub { link_disk($name, $target) });
    # This disk may have the name of one that has gone meanwhile.
    unlink_gone_disks();
}

# Returns the subsystem of an attachment that has ended, unless its disk is in use. Linux 6.1 keeps its controllers, even without the disk.
my sub leftover_of($name) {
    my $nqn = readlink(LOCKS . "/subsystem-$name") // return undef;
    my $target = linked_target($name);
    return $target && is_in_use($target) ? undef : { nqn => $nqn };
}

sub disconnect($name, $target) {
    $target //= leftover_of($name);
    unlink(LOCKS . "/missing-$name", path_of($name), map { udev_link_of($_) } linked_target($name) // ());
    for my $controller ($target ? controllers($target) : ()) {
        write_line("$controller/delete_controller", '1') || !-d $controller or die "cannot disconnect '$name': $!\n";
    }
    unlink(LOCKS . "/subsystem-$name") if $target;
}

sub await_size($target, $bytes) {
    my $disk = disk_of($target) or return;
    wait_for("/dev/$disk to grow", sub { read_line("/sys/block/$disk/size") * SECTOR_BYTES >= $bytes });
}

1;
