#!/bin/sh
# Installs this checkout into a Windows Python under Wine. Run it from the repository's root, with the project's
# environment on PATH. It needs micromamba, and Debian's wine, wine64 and gcc-mingw-w64-x86-64.
#     benchmarks/wine/install.sh DIRECTORY
# DIRECTORY/python then runs the Windows interpreter.
set -eu
mkdir -p "$1"
directory=$(realpath "$1")
prefix=$directory/environment
packages=$prefix/Lib/site-packages

if [ ! -e "$directory/python" ]; then
    micromamba create --yes --quiet --prefix "$prefix" --platform win-64 --channel conda-forge python=3.11
    # pip evaluates environment markers for this machine, so those that exclude Windows are applied here.
    python -c 'import tomllib; print(*tomllib.load(open("pyproject.toml", "rb"))["project"]["dependencies"], sep="\n")' |
        grep -v win32 > "$directory/requirements.txt"
    python -m pip install --quiet --target "$packages" --platform win_amd64 --python-version 3.11 --only-binary :all: \
        --requirement "$directory/requirements.txt" pytest pytest-timeout colorama hypothesis greenlet
    # Rust wheels need ProcessPrng, which Wine 8 lacks.
    x86_64-w64-mingw32-gcc -shared -o "$prefix/bcryptprimitives.dll" -x c - -ladvapi32 <<SOURCE
unsigned char SystemFunction036(void *buffer, unsigned long size);
__declspec(dllexport) int ProcessPrng(void *buffer, unsigned long long size) { return SystemFunction036(buffer, size); }
SOURCE
    cat > "$directory/python" <<SCRIPT
#!/bin/sh
export WINEPREFIX="$directory/wine" WINEDEBUG=-all WINEDLLOVERRIDES="ucrtbase=n,b;mscoree,mshtml="
export WINEPATH="Z:$prefix/Library/bin"
exec wine "$prefix/python.exe" "\$@"
SCRIPT
    chmod +x "$directory/python"
fi

rm -rf "$packages/swarmpipe"
cp -r src/swarmpipe "$packages"
python benchmarks/cross_compile.py --system Windows --output-directory "$packages" --suffix .pyd -- \
    x86_64-w64-mingw32-gcc "-I$prefix/include" -DMS_WIN64 "$prefix/python3.dll" -lpthread
"$directory/python" -m swarmpipe doctor --model tiny --directory "$directory/worker"
