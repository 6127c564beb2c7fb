#!/bin/sh
# Write DIRECTORY/NAME.crt and NAME.key, creating the CA in DIRECTORY at the first call.
# With IP_ADDRESS the certificate is for an etcd member, and without it for a client.
set -eu
if [ $# -lt 2 ] || [ $# -gt 3 ]; then
    echo "usage: $0 DIRECTORY NAME [IP_ADDRESS]" >&2
    exit 2
fi
name=$2
address=${3:-}
umask 077
mkdir -p "$1"
cd "$1"

create_certificate() {
    subject=$1
    shift
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj "/CN=$subject" \
        -keyout "$subject.key.new" -out "$subject.crt.new" "$@"
    mv "$subject.key.new" "$subject.key"
    mv "$subject.crt.new" "$subject.crt"
}

[ -f ca.crt ] || create_certificate ca -days 3650 -addext keyUsage=critical,keyCertSign
set -- -CA ca.crt -CAkey ca.key -days 730 -addext basicConstraints=critical,CA:FALSE
if [ -n "$address" ]; then
    # A member is a client of its peers, and its JSON gateway is a client of the member itself.
    create_certificate "$name" "$@" -addext extendedKeyUsage=serverAuth,clientAuth \
        -addext "subjectAltName=IP:$address"
else
    create_certificate "$name" "$@" -addext extendedKeyUsage=clientAuth
fi
