#!/bin/sh
# Install the etcd server that the tests start. Needs no root access and registers no system service.
set -eu
prefix=$PWD/.venv/etcd

if conda=$(command -v micromamba || command -v mamba || command -v conda); then
    "$conda" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge etcd
    binary=$prefix/bin/etcd
elif command -v apt-get >/dev/null; then
    mkdir -p "$prefix/lists/partial"
    cd "$prefix"
    apt-get -qq -o Dir::State::Lists="$prefix/lists" -o Dir::Cache="$prefix" update
    apt-get -qq -o Dir::State::Lists="$prefix/lists" -o Dir::Cache="$prefix" download etcd-server
    dpkg-deb --extract etcd-server_*.deb .
    rm -r lists etcd-server_*.deb
    binary=$prefix/usr/bin/etcd
else
    echo "error: the tests need etcd 3.4 or later on PATH; see https://etcd.io/docs/latest/install/" >&2
    exit 1
fi
ln -sf "$binary" "$prefix/../bin/etcd"
