package PVE::Storage::Custom::Weir::Revocations;

# The certificates that a revocation list names.
#
# They are known by their serial numbers alone, since one list serves for an authority and the one that it succeeds.
# OpenSSL's own check would refuse every certificate of the earlier one.

use v5.36;

use Net::SSLeay;

use constant SEQUENCE => 0x30;

# Splits DER into pairs of a tag and its contents.
my sub elements($der) {
    my @elements;
    while (length($der)) {
        my ($tag, $length) = unpack('CC', substr($der, 0, 2, ''));
        $length = hex(unpack('H*', substr($der, 0, $length - 128, ''))) if ($length // 0) >= 128;
        die "it is cut short\n" if !defined($length) || $length > length($der);
        push @elements, [$tag, substr($der, 0, $length, '')];
    }
    return @elements;
}

my sub sequences($der) {
    return map { $_->[0] == SEQUENCE ? $_->[1] : () } elements($der);
}

my sub der_of($pem) {
    my ($digits) = $pem =~ /-----BEGIN X509 CRL-----(.*?)-----END X509 CRL-----/s or die "it has no list\n";
    $digits =~ tr{A-Za-z0-9+/}{}cd;
    my $bits = join('', map { sprintf('%06b', $_) } unpack('C*', $digits =~ tr{A-Za-z0-9+/}{\0-\77}r));
    return pack('B' . (length($bits) & ~7), $bits);
}

my sub plain_number($hex) {
    return lc($hex) =~ s/^0+//r;
}

sub load($class, $path) {
    open(my $file, '<', $path) or die "cannot read $path: $!\n";
    my $serials = eval {
        my ($list) = sequences(der_of(join('', <$file>)));
        my ($signed) = sequences($list);
        my ($algorithm, $issuer, $entries) = sequences($signed);
        die "it has no issuer\n" if !$issuer;
        +{ map { (plain_number(unpack('H*', (elements($_))[0][1])) => 1) } sequences($entries) };
    };
    return bless($serials // die("$path is damaged: $@"), $class);
}

# `$certificate` is one of Net::SSLeay's.
sub include($self, $certificate) {
    return $self->{ plain_number(Net::SSLeay::P_ASN1_INTEGER_get_hex(Net::SSLeay::X509_get_serialNumber($certificate))) };
}

1;
