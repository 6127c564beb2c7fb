#!/bin/sh
# Install an ARM64 Python with a device's dependencies, and .venv/bin/python-arm64, which runs it under QEMU.
set -eu

prefix=$PWD/.venv/arm64 launcher=$PWD/.venv/bin/python-arm64
[ "$launcher" -nt pyproject.toml ] && exit
if ! conda=$(command -v micromamba || command -v mamba || command -v conda) ||
    ! emulator=$(command -v qemu-aarch64-static); then
    echo "warning: the ARM64 test needs micromamba and qemu-aarch64-static" >&2
    exit
fi

rm -rf "$prefix"
CONDA_SUBDIR=linux-aarch64 CONDA_OVERRIDE_GLIBC=2.28 "$conda" create --yes --quiet --prefix "$prefix" \
    --override-channels --channel conda-forge python=3.11 sysroot_linux-aarch64=2.28 libstdcxx
python -c 'import tomllib; print(*tomllib.load(open("pyproject.toml", "rb"))["project"]["dependencies"], sep="\n")' |
    python -m pip install --quiet --no-compile --target "$prefix/wheels" --only-binary :all: --python-version 3.11 \
        --platform manylinux_2_28_aarch64 --platform manylinux2014_aarch64 --requirement /dev/stdin

# QEMU reads a path from the sysroot if it exists there. ONNX Runtime crashes on the host's x86 cpuinfo.
sysroot=$prefix/aarch64-conda-linux-gnu/sysroot
mkdir -p "$sysroot/proc"
for index in $(seq 0 $(($(getconf _NPROCESSORS_CONF) - 1))); do
    printf 'processor\t: %s\nFeatures\t: fp asimd\nCPU implementer\t: 0x41\nCPU architecture: 8\nCPU part\t: 0xd03\n\n' "$index"
done >"$sysroot/proc/cpuinfo"

cat >"$launcher" <<END
#!/bin/sh
export PYTHONPATH="$prefix/wheels:$PWD/src" LD_LIBRARY_PATH="$prefix/lib"
exec "$emulator" -cpu cortex-a53 -L "$sysroot" "$prefix/bin/python3.11" "\$@"
END
chmod +x "$launcher"
