#!/usr/bin/perl -T

# The plugin against a real local cluster. `real::drivers` starts one, and gives these arguments:
#
#   plugin.t API_ADDRESS CREDENTIALS NBD_ADDRESS GATEWAY_PID CREDENTIALS_THAT_REVOKE_THE_API
#
# Proxmox and the kernel's NVMe host are stood in for. A node writes here through its attachment's NBD export, which has
# the same rights as its NVMe subsystem.

use v5.36;

use IO::Socket::INET;
use IPC::Open2;
use POSIX ();
use Scalar::Util ();
use Test::More;

our $node = 'pve1';
# By node: the subsystem that each volume is connected to, and the subsystems that a guest has open.
my (%connected, %in_use);
# Whether another task has a claim on every disk.
our $is_claimed;
my $turn;

BEGIN {
    $INC{$_} = __FILE__ for qw(PVE/INotify.pm PVE/Storage/Plugin.pm PVE/Storage/Custom/Weir/Host.pm);
}

package PVE::INotify {
    sub nodename() { return $node }
}

package PVE::Storage::Plugin {
    sub check_config($class, $storeid, $config, @) { return {%$config} }

    sub volume_rollback_is_possible(@) { return 1 }

    sub find_free_diskname($class, $storeid, $scfg, $vmid, @) {
        my %taken = map { $_->{volid} =~ /-disk-(\d+)\z/ ? ($1 => 1) : () } $class->list_images($storeid, $scfg, $vmid)->@*;
        return "vm-$vmid-disk-" . (grep { !$taken{$_} } 0 .. 99)[0];
    }
}

my $installation = 1;

package PVE::Storage::Custom::Weir::Host {
    sub path_of($name) { return "/dev/weir/$name" }
    sub take_turn($name) { my $held = \$name; Scalar::Util::weaken($turn = $held); return $held }
    sub in_turn($name) { return $turn && $$turn eq $name ? $name : die "it is not the turn of '$name'" }
    sub connect_to($name, $target) { $connected{$node}{ in_turn($name) } = $target->{nqn} }
    sub disconnect($name, $target) { delete $connected{$node}{ in_turn($name) } }
    sub claim($name) { in_turn($name) }
    sub drop_claim($name) { in_turn($name) }
    sub is_claimed($name) { return $is_claimed }
    sub is_in_use($target) { return $in_use{$node}{ $target->{nqn} } }
    sub identity() { return { nqn => "nqn.2027-01.example:$node.$installation", id => '6F1C2F0E-93B1-4C55-8A52-0D3C9E7B1A44' } }
    sub addresses_towards($target) { return $::addresses // [] }
    sub await_size(@) { }
    sub begin_adding_missing_paths() { }
}

use PVE::Storage::Custom::WeirPlugin;

%ENV = (PATH => '/usr/bin');
my ($api, $credentials, $nbd, $gateway_pid, $revoking) = map { /(.*)/ } @ARGV;
my $plugin = 'PVE::Storage::Custom::WeirPlugin';
my $scfg = { 'weir-api' => "127.0.0.1:1, $api", 'weir-credentials' => $credentials, 'weir-tenant' => 'lab' };
use constant MIB => 1 << 20;

sub image_of($export) {
    my ($host, $port) = split(/:/, $nbd);
    my ($image) = "driver=nbd,host=$host,port=$port,export=$export,tls-creds=tls" =~ /(.*)/;
    return ('--object', "tls-creds-x509,id=tls,endpoint=client,dir=$credentials", '--image-opts', $image);
}

sub works($export, $action) {
    my @arguments = ($action =~ /^read/ ? '-r' : (), '-c', $action, image_of($export));
    return system('sh', '-c', 'qemu-io "$@" >/dev/null 2>&1', 'sh', @arguments) == 0;
}

# Keeps a client connected, and returns what ends it.
sub hold($export, $is_writable = 0) {
    my $pid = open2(my $from, my $to, 'qemu-io', $is_writable ? () : '-r', image_of($export));
    sysread($from, my $prompt, 1) or die "cannot open $export";
    return sub { close($to); waitpid($pid, 0); close($from) };
}

# A client writes, and goes without a goodbye.
sub vanish_from($export) {
    my $pid = open2(my $from, my $to, 'qemu-io', image_of($export));
    print $to "write 0 4k\n";
    until ((<$from> // die "cannot write to $export") =~ /wrote/) { }
    kill(KILL => $pid);
    waitpid($pid, 0);
}

# Runs `$action`, and returns what delivers its requests again. Those that match `$unanswered` are delivered only then.
sub late_copies_of($action, $unanswered = qr/(?!)/) {
    my ($call, @sent) = \&PVE::Storage::Custom::Weir::Api::call;
    no warnings 'redefine';
    local *PVE::Storage::Custom::Weir::Api::call = sub(@request) {
        push @sent, [@request[0 .. 3]];
        die "given up\n" if "@request[1, 2]" =~ $unanswered;
        return $call->(@request);
    };
    eval { $action->(); 1 } or $@ eq "given up\n" or die $@;
    return sub { eval { $call->(@$_) } for @sent };
}

sub allocate($vmid) { return $plugin->alloc_image('weir', $scfg, $vmid, 'raw', undef, 64 * 1024) }

sub disks(@which) { return [map { $_->{volid} } $plugin->list_images('weir', $scfg, @which)->@*] }

# Returns the export that has the token of the node's subsystem.
sub activate($disk, $on) {
    local $node = $on;
    $plugin->activate_volume('weir', $scfg, $disk);
    return "lab.$disk/" . ($connected{$on}{"lab.$disk"} =~ s/.*://r);
}

sub deactivate($disk, $on) {
    local $node = $on;
    $plugin->deactivate_volume('weir', $scfg, $disk);
}

sub refusal($action) {
    return eval { $action->(); 'no refusal' } // $@;
}

subtest 'a storage gives its disks a class of flash' => sub {
    my $always = { %$scfg, 'weir-flash' => 'always' };
    my $allocate = sub ($kib) { $plugin->alloc_image('weir', $always, 90, 'raw', undef, $kib) };
    like(refusal(sub { $allocate->(64 * 1024 * 1024) }), qr/more always on flash/);
    $plugin->free_image('weir', $always, $allocate->(1024));
};

subtest 'a storage can have its disks left uncompressed, and a disk says what compression saves' => sub {
    my $disk = $plugin->alloc_image('weir', { %$scfg, 'weir-compress' => 0 }, 91, 'raw', undef, 1024);
    my $call = \&PVE::Storage::Custom::Weir::Api::call;
    no warnings 'redefine';
    local *PVE::Storage::Custom::Weir::Api::call = sub(@request) {
        my $page = $call->(@request);
        is_deeply([map { !!$_->{compress} } $page->{items}->@*], [!!0]);
        $_->{saved_bytes} = 3 * MIB for $page->{items}->@*;
        return $page;
    };
    is($plugin->list_images('weir', $scfg, 91)->[0]{notes}, 'compression saves 3.0 MiB');
    *PVE::Storage::Custom::Weir::Api::call = $call;
    $plugin->free_image('weir', $scfg, $disk);
};

subtest 'disks are allocated, listed, grown and freed' => sub {
    is_deeply([allocate(100), allocate(100), allocate(1001)], [qw(vm-100-disk-0 vm-100-disk-1 vm-1001-disk-0)]);
    is_deeply(disks(100), [qw(weir:vm-100-disk-0 weir:vm-100-disk-1)]);
    is_deeply(disks(undef, ['weir:vm-1001-disk-0']), ['weir:vm-1001-disk-0']);
    is_deeply($plugin->list_images('other', { %$scfg, 'weir-tenant' => 'other' }), []);
    like(refusal(sub { $plugin->alloc_image('weir', $scfg, 100, 'raw', 'vm-100-disk-0', 64 * 1024) }), qr/already exists/);

    $plugin->volume_resize($scfg, 'weir', 'vm-100-disk-0', 65 * MIB + 1024, 1);
    is(scalar($plugin->volume_size_info($scfg, 'weir', 'vm-100-disk-0')), 65 * MIB + 1024);
    $plugin->volume_snapshot($scfg, 'weir', 'vm-100-disk-0', '__base__');
    activate('vm-100-disk-0', 'crashed');
    $plugin->free_image('weir', $scfg, 'vm-100-disk-0') for 1, 2;
    is_deeply(disks(100), ['weir:vm-100-disk-1']);

    my ($total, $free, $used, $active) = $plugin->status('weir', $scfg);
    ok($active && $free > 0 && $total == $free + $used);
};

subtest 'snapshots and templates are cloned, and a disk is rolled back' => sub {
    my $disk = allocate(200);
    ok(works(activate($disk, 'pve1'), 'write -P 1 0 64k'));
    $plugin->volume_snapshot($scfg, 'weir', $disk, 'first');
    like(refusal(sub { $plugin->volume_snapshot($scfg, 'weir', $disk, 'first') }), qr/already/);
    ok(works(activate($disk, 'pve1'), 'write -P 2 0 64k'));
    ok(works('lab.' . $plugin->clone_image($scfg, 'weir', $disk, 201, 'first'), 'read -P 1 0 64k'));
    $plugin->volume_snapshot_rollback($scfg, 'weir', $disk, 'first');
    $plugin->volume_snapshot_delete($scfg, 'weir', $disk, 'first');

    my $base = $plugin->create_base('weir', $scfg, $disk);
    is_deeply(disks(200), ['weir:base-200-disk-0']);
    my $clone = $plugin->clone_image($scfg, 'weir', $base, 202);
    $plugin->free_image('weir', $scfg, $base);
    is($plugin->rename_volume($scfg, 'weir', $clone, 201), 'weir:vm-201-disk-1');
    ok(works('lab.vm-201-disk-1', 'read -P 1 0 64k'));
};

subtest 'no activation or deactivation takes a disk from a running guest' => sub {
    my $disk = allocate(300);
    my $source = activate($disk, 'pve1');
    local $in_use{pve1}{ $connected{pve1}{"lab.$disk"} } = 1;
    my $failed = activate($disk, 'pve2');
    is(activate($disk, 'pve1'), $source);
    deactivate($disk, $_) for qw(pve1 pve2);
    ok(works($source, 'write 0 4k') && !works($failed, 'write 0 4k'));

    my $target = activate($disk, 'pve2');
    ok(works($source, 'write 0 4k') && works($target, 'write 0 4k') && !works($source, 'write 0 4k'));
    deactivate($disk, 'pve1');
    ok(works($target, 'write 0 4k') && !$connected{pve1}{"lab.$disk"});
};

subtest 'a guest that has not written since it failed over migrates back to the node that crashed' => sub {
    my $disk = allocate(400);
    my ($before, $elsewhere, $back) = map { activate($disk, $_) } qw(pve1 pve2 pve1);
    ok(works($elsewhere, 'write 0 4k'), 'it writes during the migration');
    ok(works($back, 'write 0 4k') && !works($before, 'write 0 4k'));
};

subtest 'a node that has been installed anew gets another attachment' => sub {
    my $disk = allocate(401);
    my ($before, $same) = map { activate($disk, 'pve1') } 1, 2;
    $installation++;
    ok($same eq $before && works(activate($disk, 'pve1'), 'write 0 4k') && !works($before, 'write 0 4k'));
};

subtest 'a node that reaches its gateways from several addresses declares them' => sub {
    my $disk = allocate(402);
    my $before = activate($disk, 'pve1');
    local $::addresses = ['10.2.0.5', '127.0.0.1'];
    my ($declared, $same) = map { activate($disk, 'pve1') } 1, 2;
    ok($declared ne $before && $same eq $declared && works($declared, 'write 0 4k'));
    local $::addresses = ['10.1.0.5', '10.2.0.5'];
    ok(!works(activate(allocate(403), 'pve1'), 'write 0 4k'), 'no other address is served');
};

subtest "one clone's end leaves a template's disk to another" => sub {
    my $base = $plugin->create_base('weir', $scfg, allocate(450));
    my $export = activate($base, 'pve1');
    for my $has_other (1, 0) {
        local $is_claimed = $has_other;
        deactivate($base, 'pve1');
        is(0 + works($export, 'write 0 4k'), $has_other);
    }
};

subtest "a template's disk that a task has claimed outlasts another's activation and a deletion" => sub {
    my $base = $plugin->create_base('weir', $scfg, allocate(455));
    my ($export) = map { activate($base, $_) } qw(pve1 pve2);
    local $is_claimed = 1;
    is(activate($base, 'pve1'), $export);
    like(refusal(sub { $plugin->free_image('weir', $scfg, $base) }), qr/in use on this node/);
    ok($connected{pve1}{"lab.$base"});
};

subtest 'a gateway that comes or goes during an activation costs no path' => sub {
    my ($disk, $call, @lists) = (allocate(460), \&PVE::Storage::Custom::Weir::Api::call, [], [qw(g1 stopped)], ['g1']);
    no warnings 'redefine';
    local *PVE::Storage::Custom::Weir::Api::call = sub(@request) {
        return $request[2] eq 'gateways' && @lists ? { running => shift(@lists) } : $call->(@request);
    };
    ok(works(activate($disk, 'pve1'), 'write 0 4k'));
};

subtest 'a storage is always shared, and a mistake is named' => sub {
    is($plugin->check_config('weir', $_->[0], $_->[1])->{shared}, 1) for [{}, 1], [{ shared => 0 }, 0];
    like(refusal(sub { $plugin->on_add_hook('weir', { %$scfg, $_->@[0, 1] }) }), $_->[2])
        for ['weir-api', 'https://s1', qr/not the address/], ['weir-api', $nbd, qr/gave no answer/],
        ['weir-credentials', '/nowhere', qr/cannot read/];
    like(refusal(sub { $plugin->free_image('weir', $scfg, 'vm-1-x?force=true') }), qr/not the name/);
    like(refusal(sub { $plugin->alloc_image('weir', $scfg, 1, 'qcow2', undef, 4) }), qr/only raw/);
};

subtest 'a server whose key has been revoked is not believed' => sub {
    like(refusal(sub { $plugin->status('weir', { %$scfg, 'weir-api' => $api, 'weir-credentials' => $revoking }) }), qr/verify failed/);
};

# Asks for the status in a task of its own, whose first server sends it a signal and hangs up. Returns its exit status.
sub task_that_gets($signal) {
    my $server = IO::Socket::INET->new(LocalAddr => '127.0.0.1', Listen => 1);
    my $task = fork();
    if (!$task) {
        local @SIG{qw(PIPE ALRM TERM)} = ('DEFAULT', (sub(@) { die "interrupted\n" }) x 2);
        my $outcome = refusal(sub { $plugin->status('weir', { %$scfg, 'weir-api' => "127.0.0.1:${\$server->sockport},$api" }) });
        POSIX::_exit({ 'no refusal' => 0, "interrupted\n" => 1 }->{$outcome} // 2);
    }
    my $connection = $server->accept();
    sysread($connection, my $hello, 1);
    kill($signal, $task);
    close($connection);
    waitpid($task, 0);
    return $?;
}

subtest "a broken connection does not kill a task, and Proxmox's own signals end it" => sub {
    is_deeply([map { task_that_gets($_) } qw(PIPE ALRM TERM)], [0, 1 << 8, 1 << 8]);
};

subtest 'a request that arrives late harms nothing that was made since' => sub {
    my $disk = allocate(500);
    for my $unanswered (qr/(?!)/, qr/^DELETE/) {
        activate($disk, 'pve1');
        my $late = late_copies_of(sub { deactivate($disk, 'pve1') }, $unanswered);
        my $export = activate($disk, 'pve1');
        $late->();
        ok(works($export, 'write 0 4k'), 'a detach');
    }

    $plugin->volume_snapshot($scfg, 'weir', $disk, 'nightly');
    my $late = late_copies_of(sub { $plugin->volume_snapshot_delete($scfg, 'weir', $disk, 'nightly') });
    $plugin->volume_snapshot($scfg, 'weir', $disk, 'nightly');
    $late->();
    like(refusal(sub { $plugin->volume_snapshot($scfg, 'weir', $disk, 'nightly') }), qr/already/, "a snapshot's deletion");

    $late = late_copies_of(sub { $plugin->volume_snapshot($scfg, 'weir', $disk, 'brief') });
    $plugin->volume_snapshot_delete($scfg, 'weir', $disk, 'brief');
    $late->();
    is(refusal(sub { $plugin->volume_snapshot($scfg, 'weir', $disk, 'brief') }), 'no refusal', 'a snapshot');

    $late = late_copies_of(sub { $plugin->volume_resize($scfg, 'weir', $disk, 128 * MIB) });
    $plugin->volume_snapshot_rollback($scfg, 'weir', $disk, 'nightly');
    $late->();
    is(scalar($plugin->volume_size_info($scfg, 'weir', $disk)), 64 * MIB, 'a growth');

    my @late = (
        late_copies_of(sub { $plugin->volume_snapshot_rollback($scfg, 'weir', $disk, 'nightly') }, qr/rollback/),
        late_copies_of(sub { $plugin->create_base('weir', $scfg, $disk) }, qr/rename/),
        late_copies_of(sub { $plugin->free_image('weir', $scfg, $disk) }, qr/with_snapshots/),
    );
    ok(works(activate($disk, 'pve1'), 'write -P 5 0 4k'));
    deactivate($disk, 'pve1');
    $_->() for @late;
    ok(works("lab.$disk", 'read -P 5 0 4k'), 'a rollback, a rename and a deletion');
};

subtest 'a creation that was given up does not land after a deletion that found nothing' => sub {
    my ($request, @held) = \&HTTP::Tiny::request;
    {
        no warnings 'redefine';
        local *HTTP::Tiny::request = sub(@it) { $it[1] eq 'PUT' ? do { @held = @it; die "given up\n" } : $request->(@it) };
        is(refusal(sub { $plugin->alloc_image('weir', $scfg, 550, 'raw', 'vm-550-disk-0', 64 * 1024) }), "given up\n");
    }
    $plugin->free_image('weir', $scfg, 'vm-550-disk-0');
    is($request->(@held)->{status}, 412);
    is_deeply(disks(550), []);
};

subtest 'a rollback that would be refused is refused before any disk is touched' => sub {
    my $disk = allocate(600);
    my $check = sub { refusal(sub { $plugin->volume_rollback_is_possible($scfg, 'weir', $disk, 'fresh', []) }) };
    like($check->(), qr/no snapshot/);
    $plugin->volume_snapshot($scfg, 'weir', $disk, 'fresh');
    my $end = hold(activate($disk, 'pve2'));
    like($check->(), qr/pve2.*volume_in_use/);
    $end->();

    $end = hold("lab.$disk");
    like($check->(), qr/used by/, 'a reader needs no attachment');
    $end->();

    $end = hold(my $export = activate($disk, 'pve1'));
    local $in_use{pve1}{ $connected{pve1}{"lab.$disk"} } = 1;
    is($check->(), 'no refusal', 'the VM itself is stopped later');
    $end->();
    ok(works($export, 'write 0 4k'));
};

subtest "all of a VM's disks are rolled back, or none" => sub {
    for my $vmid (610, 611) {
        my @disks = map { allocate($vmid) } 1, 2;
        $plugin->volume_snapshot($scfg, 'weir', $_, 'fresh') for @disks;
        ok(works("lab.$disks[0]", 'write -P 6 0 4k'));
        vanish_from("lab.$disks[1]") if $vmid == 610;
        my $roll_back = sub {
            $plugin->volume_rollback_is_possible($scfg, 'weir', $_, 'fresh', []) for @disks;
            die "the check has passed\n" if $vmid == 610;
            vanish_from("lab.$disks[1]");
            $plugin->volume_snapshot_rollback($scfg, 'weir', $_, 'fresh') for @disks;
        };
        like(refusal($roll_back), qr/not said goodbye/);
        ok(works("lab.$disks[0]", 'read -P 6 0 4k'));
    }
};

subtest "no disk is rolled back if another is open on the VM's node, or is in use and has another VM's number" => sub {
    for my $vmids ([620, 620], [621, 9999]) {
        my @disks = map { allocate($_) } @$vmids;
        $plugin->volume_snapshot($scfg, 'weir', $_, 'fresh') for @disks;
        ok(works("lab.$disks[0]", 'write -P 6 0 4k'));
        my $is_open = $vmids->[0] == $vmids->[1];
        activate($disks[1], 'pve1') if $is_open;
        local $in_use{pve1} = $is_open ? { $connected{pve1}{"lab.$disks[1]"} => 1 } : {};
        $plugin->volume_rollback_is_possible($scfg, 'weir', $_, 'fresh', []) for @disks;
        vanish_from("lab.$disks[1]") if !$is_open;
        my $refusal = refusal(sub { $plugin->volume_snapshot_rollback($scfg, 'weir', $_, 'fresh') for @disks });
        like($refusal, $is_open ? qr/in use on this node/ : qr/not said goodbye/);
        ok(works("lab.$disks[0]", 'read -P 6 0 4k'));
    }
};

subtest 'a rollback that has passed its check is not refused for a gateway that was missing then' => sub {
    my ($own, $other) = map { allocate(650) } 1, 2;
    $plugin->volume_snapshot($scfg, 'weir', $_, 'fresh') for $own, $other;
    my @ends = (hold(activate($own, 'pve1')), hold("lab.$other", 'writable'));
    kill(STOP => $gateway_pid);
    my $check = sub($disk) { refusal(sub { $plugin->volume_rollback_is_possible($scfg, 'weir', $disk, 'fresh', []) }) };
    is($check->($own), 'no refusal');
    is(refusal(sub { $plugin->volume_snapshot_rollback($scfg, 'weir', $own, 'fresh') }), 'no refusal');
    like($check->($other), qr/ at g0/, 'a client may be waiting for it');
    kill(CONT => $gateway_pid);
    $_->() for reverse(@ends);
    sleep(1) until works("lab.$other", 'read 0 4k');
};

subtest 'a refused deletion leaves a guest its disk' => sub {
    my $disk = allocate(700);
    my $free = sub { $plugin->free_image('weir', $scfg, $disk) };
    my $end = hold(my $export = activate($disk, 'pve2'));
    kill(STOP => $gateway_pid);
    like(refusal($free), qr/in.use/);
    kill(CONT => $gateway_pid);
    $end->();
    ok(works($export, 'write 0 4k'), 'while its gateway is silent');

    vanish_from($export);
    like(refusal($free), qr/not said goodbye/);
    ok(works($export, 'write 0 4k'), 'while no gateway has its connection');

    local ($node, $in_use{pve2}{ $connected{pve2}{"lab.$disk"} }) = ('pve2', 1);
    like(refusal($free), qr/in use/);
    ok(works($export, 'write 0 4k'), 'while its own node is between connections');
};

done_testing();
