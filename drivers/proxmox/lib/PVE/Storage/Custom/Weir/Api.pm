package PVE::Storage::Custom::Weir::Api;

# A client of Weir's HTTP API. Every request there is safe to repeat, so this repeats them at each server in turn.
#
# Each change has the tag of the last answer, so that Weir refuses it if it arrives after a later one.

use v5.36;

use HTTP::Tiny;
use JSON::PP qw(decode_json encode_json);
use Time::HiRes qw(clock_gettime sleep CLOCK_MONOTONIC);

use PVE::Storage::Custom::Weir::Revocations;

use constant {
    USUAL_PORT => 7443,
    # Only a server of the API has a certificate for this name, whatever else runs on its machine.
    SERVER_NAME => 'api.weir',
    # Proxmox gives a storage's lock up after a minute.
    PATIENCE_SECONDS => 20,
    PAUSE_SECONDS => 0.2,
    # HTTP::Tiny has this status for a request that got no answer.
    NO_ANSWER => 599,
    UNAVAILABLE => 503,
};

# The server that has answered last and the last tag, for each list of servers.
my (%preferred, %tag);

sub new($class, $servers, $credentials, $patience_seconds = PATIENCE_SECONDS) {
    my @servers = map {
        my ($host, $port) = /^([\w.-]+|\[[[:xdigit:]:]+\])(?::(\d+))?\z/a
            or die "'$_' is not the address of a server of Weir's API: give HOST or HOST:PORT\n";
        "$host:" . ($port // USUAL_PORT);
    } grep { length } split(/[\s,;]+/, $servers);
    die "no server of Weir's API is named\n" if !@servers;

    my %files = (SSL_ca_file => 'ca-cert.pem', SSL_cert_file => 'client-cert.pem', SSL_key_file => 'client-key.pem');
    for my $file (values %files) {
        $file = "$credentials/$file";
        die "cannot read $file, which `weir ca issue platform` makes\n" if !-r $file;
    }
    my $revoked = PVE::Storage::Custom::Weir::Revocations->load("$credentials/ca-crl.pem");
    my $is_trusted = sub($is_valid, $, $, $, $certificate, @) { $is_valid && !$revoked->include($certificate) ? 1 : 0 };
    my $http = HTTP::Tiny->new(
        verify_SSL => 1,
        # Closing a connection can raise SIGPIPE too, so that must happen within `exchange`.
        keep_alive => 0,
        SSL_options => { %files, SSL_verifycn_name => SERVER_NAME, SSL_verify_callback => $is_trusted },
        timeout => $patience_seconds,
        map { $_ => undef } qw(proxy http_proxy https_proxy),
    );
    return bless { http => $http, servers => \@servers, patience_seconds => $patience_seconds }, $class;
}

# HTTP::Tiny takes any exception for a lack of an answer, even one by which Proxmox cancels a task or ends its time.
my sub exchange($self, @request) {
    # OpenSSL also writes while it reads, and a task of Proxmox would die of that signal.
    local $SIG{PIPE} = 'IGNORE';
    my ($interruption, %handlers);
    for my $signal (grep { ref($SIG{$_}) eq 'CODE' } qw(ALRM HUP INT QUIT TERM)) {
        my $handler = $SIG{$signal};
        $handlers{$signal} = sub(@arguments) { eval { $handler->(@arguments); 1 } or die($interruption = $@) };
    }
    local @SIG{ keys %handlers } = values %handlers;
    my $response = $self->{http}->request(@request);
    die $interruption if defined($interruption);
    return $response;
}

# `$path` lies below /v1/. It returns undef for the errors `unless`, and waits `seconds` for the error `wait_out` to pass.
sub call($self, $method, $path, $body = undef, %how) {
    my ($servers, $began, $waiting_since) = ($self->{servers}, clock_gettime(CLOCK_MONOTONIC));
    my $nth = $preferred{"@$servers"} // 0;
    my %content = $body ? (content => encode_json($body)) : ();
    for (my $failures = 0;;) {
        my %headers = $body ? ('Content-Type' => 'application/json') : ();
        $headers{'If-Match'} = $tag{"@$servers"} if $method ne 'GET' && $tag{"@$servers"};
        my $response = exchange($self, $method, "https://$servers->[$nth]/v1/$path", { %content, headers => \%headers });
        $tag{"@$servers"} = $response->{headers}{etag} // $tag{"@$servers"};
        my $why = "Weir's API at $servers->[$nth] gave no answer: ";
        if ($response->{status} == NO_ANSWER) {
            $why .= $response->{content} =~ s/\s+\z//r;
        } else {
            $preferred{"@$servers"} = $nth if $response->{status} != UNAVAILABLE;
            my $answer = length($response->{content}) ? decode_json($response->{content}) : {};
            my $error = $answer->{error} or return $answer;
            return undef if grep { $_ eq $error->{code} } ($how{unless} // [])->@*;
            $why = "Weir: $error->{message} ($error->{code})";
            my $needs_newer_tag = $error->{code} =~ /^precondition_(?:required|failed)\z/;
            next if $needs_newer_tag && clock_gettime(CLOCK_MONOTONIC) - $began < $self->{patience_seconds};
            if ($error->{code} eq ($how{wait_out} // '')) {
                $waiting_since //= clock_gettime(CLOCK_MONOTONIC);
                die "$why\n" if clock_gettime(CLOCK_MONOTONIC) - $waiting_since >= $how{seconds};
                sleep(PAUSE_SECONDS);
                next;
            }
            die "$why\n" if !$error->{retry};
        }
        $nth = ($nth + 1) % @$servers;
        next if ++$failures < @$servers;
        die "$why\n" if clock_gettime(CLOCK_MONOTONIC) - $began >= $self->{patience_seconds};
        sleep(PAUSE_SECONDS);
    }
}

1;
