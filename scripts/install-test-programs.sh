#!/bin/sh
# Install the programs that the tests run, unless they are on PATH. Registers no system service.
set -eu

has_programs() {
    for program in "$@"; do command -v "$program" >/dev/null || return 1; done
}

# Usage: install_in_venv CONDA_PACKAGE 'DEBIAN_PACKAGE...' PROGRAM... Needs no root access.
# An empty CONDA_PACKAGE selects Debian's packages.
install_in_venv() (
    conda_package=$1 debian_packages=$2 prefix=$PWD/.venv/$3
    shift 2
    has_programs "$@" && return
    if [ -n "$conda_package" ] && conda=$(command -v micromamba || command -v mamba || command -v conda); then
        "$conda" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$conda_package"
        binaries=$prefix/bin
    elif has_programs apt-get; then
        mkdir -p "$prefix/lists/partial"
        cd "$prefix"
        apt-get -qq -o Dir::State::Lists="$prefix/lists" -o Dir::Cache="$prefix" update
        apt-get -qq -o Dir::State::Lists="$prefix/lists" -o Dir::Cache="$prefix" download $debian_packages
        for archive in ./*.deb; do dpkg-deb --extract "$archive" .; done
        rm -r lists ./*.deb
        binaries=$prefix/usr/bin
        [ -e "$binaries/$1" ] || binaries=$prefix/usr/sbin
    else
        echo "warning: some tests need these programs on PATH: $*" >&2
        return
    fi
    for program in "$@"; do ln -sf "$binaries/$program" "$prefix/../bin/"; done
)

# Usage: install_in_system 'DEBIAN_PACKAGE...' PROGRAM... For programs that depend on system libraries.
install_in_system() {
    debian_packages=$1
    shift
    has_programs "$@" && return
    if has_programs apt-get && [ "$(id -u)" = 0 ]; then
        apt-get -qq update
        DEBIAN_FRONTEND=noninteractive apt-get -qq install --yes --no-install-recommends $debian_packages >/dev/null
    else
        echo "warning: skipping the tests that need $*; on Debian, run: sudo apt-get install $debian_packages" >&2
    fi
}

install_in_venv etcd 'etcd-server etcd-client' etcd etcdctl
install_in_venv '' prometheus prometheus promtool # conda-forge's package has no promtool.
install_in_venv '' nginx nginx
install_in_system 'liblua5.3-0 libopentracing-c-wrapper0' haproxy # Only its libraries.
has_programs haproxy || [ "$(id -u)" != 0 ] || install_in_venv '' haproxy haproxy
install_in_system 'chromium chromium-driver' chromium chromedriver
install_in_system 'nodejs npm' node npm
install_in_venv '' qemu-user-static qemu-aarch64-static
scripts/install-arm64-python.sh
