#!/usr/bin/perl -T

# A node's links and locks, with a stand-in for the kernel. It makes an empty directory its root:
#
#   unshare --map-root-user perl -T host.t DIRECTORY

use v5.36;

use File::Path qw(make_path remove_tree);
use IO::Socket::IP;
use Test::More;

# The port at which no gateway listens, and those that have been tried.
my ($closed_port, @tried) = (0);

sub put($path, $text) {
    make_path($path =~ s{/[^/]+\z}{}r);
    open(my $file, '>', $path) or die "$path: $!";
    print $file $text;
}

sub contents($path) {
    open(my $file, '<', $path) or return undef;
    return scalar(<$file>);
}

# As in Linux, a new disk gets the lowest number that is free. It holds its own UUID, and no udev sees it come or go.
BEGIN {
    *CORE::GLOBAL::system = sub(@command) {
        my ($uuid) = "@command" =~ /--nqn=nqn\.weir:(\S+)/ or return 0;
        my ($port) = "@command" =~ /--trsvcid=(\d+)/;
        push @tried, $port;
        return 1 if $port == $closed_port;
        Time::HiRes::sleep(0.01) while -e '/run/frozen';
        my ($nth) = grep { !-e "/sys/class/nvme/nvme$_" } 0 .. 99;
        put("/sys/$_/subsysnqn", "nqn.weir:$uuid") for "class/nvme/nvme$nth", "block/nvme${nth}n1/device";
        put("/sys/class/nvme/nvme$nth/address", "traddr=127.0.0.1,trsvcid=$port");
        put("/sys/class/nvme/nvme$nth/delete_controller", '');
        put($_, $uuid) for "/sys/block/nvme${nth}n1/uuid", "/dev/nvme${nth}n1";
        return 0;
    };
}

use PVE::Storage::Custom::Weir::Host;

BEGIN { *Host:: = *PVE::Storage::Custom::Weir::Host:: }

chroot(($ARGV[0] =~ /(.*)/)[0]) && chdir('/') && mkdir('/run') or die "cannot change the root: $!";

sub connect_to($name, $uuid) {
    Host::connect_to($name, { nqn => "nqn.weir:$uuid", uuid => $uuid, portals => ['127.0.0.1:4420'] });
}

sub vanish($nth) { remove_tree("/sys/class/nvme/nvme$nth", "/sys/block/nvme${nth}n1", "/dev/nvme${nth}n1") }

subtest 'a node that has no identity gets one that lasts' => sub {
    put('/proc/sys/kernel/random/uuid', "e5\n");
    my $first = Host::identity();
    put('/proc/sys/kernel/random/uuid', "f6\n");
    is_deeply([$first, Host::identity()], [({ id => 'e5', nqn => 'nqn.2014-08.org.nvmexpress:uuid:e5' }) x 2]);
};

subtest 'a node has one address towards the portals of one network' => sub {
    is_deeply(Host::addresses_towards({ portals => ['127.0.0.1:4420', '127.0.0.1:4421'] }), ['127.0.0.1']);
};

subtest "a path never leads to the disk that has taken its disk's name" => sub {
    connect_to('mine', 'a1');
    is(contents(Host::path_of('mine')), 'a1');
    is(readlink(Host::path_of('mine')), '/dev/disk/by-id/nvme-uuid.a1', 'udev ends it too');
    symlink('/dev/nvme0n1', Host::path_of('from-0.3.0'));
    vanish(0);
    connect_to('other', 'b2');
    is_deeply([map { contents(Host::path_of($_)) } qw(mine from-0.3.0 other)], [undef, undef, 'b2']);
};

subtest 'a disk is disconnected although its attachment has ended' => sub {
    connect_to('moved', 'c3');
    Host::disconnect('moved', undef);
    is_deeply([map { contents("/sys/class/nvme/nvme$_/delete_controller") } 0, 1], [undef, 1]);
};

subtest "a task's turn and its claim keep others off until it ends" => sub {
    pipe(my $is_ready, my $ready);
    my $task = fork();
    if (!$task) {
        my $turn = Host::take_turn('base');
        Host::claim('base');
        close($ready);
        sleep;
    }
    close($ready);
    readline($is_ready);
    Host::claim('base');
    Host::drop_claim('base');
    ok(Host::is_claimed('base'));
    local $SIG{ALRM} = sub(@) { die "still waiting\n" };
    alarm(1);
    is(eval { Host::take_turn('base') } // $@, "still waiting\n");
    kill(KILL => $task);
    waitpid($task, 0);
    ok(Host::take_turn('base') && !Host::is_claimed('base'));
};

subtest 'a path that was down at the activation is added later, unless the disk has gone' => sub {
    local $SIG{__WARN__} = sub(@) { };
    my $gateway = IO::Socket::IP->new(LocalHost => '127.0.0.1', Listen => 8, Proto => 6);
    my $port = $closed_port = $gateway->sockport();
    Host::connect_to($_, { nqn => "nqn.weir:$_", uuid => $_, portals => ['127.0.0.1:4420', "127.0.0.1:$port"] }) for qw(d4 e5);
    vanish(Host::disk_of({ uuid => 'e5' }) =~ /(\d+)/);
    ($closed_port, @tried) = (0);
    Host::add_missing_paths() for 1, 2;
    is_deeply(\@tried, [$port]);
};

subtest 'nobody waits for a path whose gateway is frozen' => sub {
    local $SIG{__WARN__} = sub(@) { };
    my $gateway = IO::Socket::IP->new(LocalHost => '127.0.0.1', Listen => 8, Proto => 6);
    my $port = $closed_port = $gateway->sockport();
    Host::connect_to('f6', { nqn => 'nqn.weir:f6', uuid => 'f6', portals => ['127.0.0.1:4420', "127.0.0.1:$port"] });
    my $paths = sub() { grep { (contents("/sys/class/nvme/nvme$_/subsysnqn") // '') eq 'nqn.weir:f6' } 0 .. 99 };
    $closed_port = 0;
    put('/run/frozen', '');
    alarm(60);
    Host::begin_adding_missing_paths();
    is($paths->(), 1);
    unlink('/run/frozen');
    Time::HiRes::sleep(0.01) until $paths->() == 2;
    Host::take_turn('f6');
    alarm(0);
};

subtest 'controllers are deleted although their disk has gone' => sub {
    connect_to('gone', 'a7');
    my ($nth) = Host::disk_of({ uuid => 'a7' }) =~ /(\d+)/;
    remove_tree("/sys/block/nvme${nth}n1", "/dev/nvme${nth}n1");
    Host::disconnect('gone', undef);
    is(contents("/sys/class/nvme/nvme$nth/delete_controller"), 1);
};

done_testing();
