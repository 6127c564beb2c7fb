#!/bin/sh
# Install etcd and etcdctl for the tests. Needs no root access and registers no system service.
set -eu
prefix=$PWD/.venv/etcd

if conda=$(command -v micromamba || command -v mamba || command -v conda); then
    "$conda" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge etcd
    binaries=$prefix/bin
elif command -v apt-get >/dev/null; then
    mkdir -p "$prefix/lists/partial"
    cd "$prefix"
    apt-get -qq -o Dir::State::Lists="$prefix/lists" -o Dir::Cache="$prefix" update
    apt-get -qq -o Dir::State::Lists="$prefix/lists" -o Dir::Cache="$prefix" download etcd-server etcd-client
    for package in etcd-*.deb; do dpkg-deb --extract "$package" .; done
    rm -r lists etcd-*.deb
    binaries=$prefix/usr/bin
else
    echo "error: the tests need etcd 3.4 or later on PATH; see https://etcd.io/docs/latest/install/" >&2
    exit 1
fi
ln -sf "$binaries"/etcd* "$prefix/../bin/"
