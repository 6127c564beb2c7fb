#!/bin/sh
# Install the programs that the tests run, unless they are on PATH. Registers no system service.
set -eu

has_programs() {
    for program in "$@"; do command -v "$program" >/dev/null || return 1; done
}

# Usage: extract_packages 'DEBIAN_PACKAGE...' DIRECTORY. Needs no root access, and extracts no dependency.
extract_packages() (
    mkdir -p "$2/lists/partial"
    cd "$2"
    apt-get -qq -o Dir::State::Lists="$2/lists" -o Dir::Cache="$2" update
    apt-get -qq -o Dir::State::Lists="$2/lists" -o Dir::Cache="$2" download $1
    for archive in ./*.deb; do dpkg-deb --extract "$archive" .; done
    rm -r lists ./*.deb
)

# Usage: install_in_venv CONDA_PACKAGE 'DEBIAN_PACKAGE...' PROGRAM... Needs no root access.
# An empty CONDA_PACKAGE selects Debian's packages. No DEBIAN_PACKAGE means that Debian 12 has none.
install_in_venv() (
    conda_package=$1 debian_packages=$2 prefix=$PWD/.venv/$3
    shift 2
    has_programs "$@" && return
    if [ -n "$conda_package" ] && conda=$(command -v micromamba || command -v mamba || command -v conda); then
        "$conda" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$conda_package"
        binaries=$prefix/bin
    elif [ -n "$debian_packages" ] && has_programs apt-get; then
        extract_packages "$debian_packages" "$prefix"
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
    # Without --no-remove, a cross compiler would replace gcc-multilib.
    has_programs apt-get && [ "$(id -u)" = 0 ] && apt-get -qq update && DEBIAN_FRONTEND=noninteractive \
        apt-get -qq install --yes --no-remove --no-install-recommends $debian_packages >/dev/null ||
        echo "warning: skipping the tests that need $*; on Debian, run: sudo apt-get install $debian_packages" >&2
}

install_in_venv etcd 'etcd-server etcd-client' etcd etcdctl
install_in_venv '' prometheus prometheus promtool # conda-forge's package has no promtool.
install_in_venv '' nginx nginx
install_in_venv 'llama.cpp=*=cpu*' '' llama-server llama-completion
install_in_system 'liblua5.3-0 libopentracing-c-wrapper0' haproxy # Only its libraries.
has_programs haproxy || [ "$(id -u)" != 0 ] || install_in_venv '' haproxy haproxy
install_in_system 'chromium chromium-driver' chromium chromedriver
install_in_system 'nodejs npm' node npm
install_in_venv '' qemu-user-static qemu-aarch64-static qemu-arm-static
install_in_system default-jdk-headless java javac
install_in_system 'gcc libc6-dev' cc
install_in_system 'gcc-aarch64-linux-gnu libc6-dev-arm64-cross' aarch64-linux-gnu-gcc
install_in_system 'gcc-arm-linux-gnueabihf libc6-dev-armhf-cross' arm-linux-gnueabihf-gcc
# The Android client's dependencies, which its Gradle build takes from Maven Central.
if [ ! -e .venv/java/usr/share/java/msgpack-core.jar ] && has_programs apt-get; then
    extract_packages 'libbcprov-java libgoogle-gson-java libhttpcore5-java libmsgpack-java' "$PWD/.venv/java"
fi
scripts/install-arm64-python.sh
