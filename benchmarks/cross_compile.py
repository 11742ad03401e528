"""Compile the extensions that setup.py selects on another platform, with its flags."""

import argparse
import runpy
import subprocess
from concurrent.futures import ThreadPoolExecutor
from unittest import mock


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--system", default="Linux")
    parser.add_argument("--machine", default="x86_64")
    parser.add_argument("--output-directory", required=True, help="contains the package")
    parser.add_argument("--suffix", required=True, help="of an extension's file name")
    parser.add_argument("compiler")
    parser.add_argument("options", nargs="*")
    arguments = parser.parse_args()
    with (
        mock.patch("setuptools.setup") as setup,
        mock.patch("platform.system", return_value=arguments.system),
        mock.patch("platform.machine", return_value=arguments.machine),
    ):
        runpy.run_path("setup.py")

    def compile_extension(extension):
        output = f"{arguments.output_directory}/{extension.name.replace('.', '/')}{arguments.suffix}"
        macros = [f"-D{name}={value}" for name, value in extension.define_macros]
        options = [*macros, *extension.extra_compile_args, *extension.extra_link_args, *extension.sources]
        subprocess.run([arguments.compiler, "-shared", *options, *arguments.options, "-o", output], check=True)

    list(ThreadPoolExecutor().map(compile_extension, setup.call_args.kwargs["ext_modules"]))


if __name__ == "__main__":
    main()
