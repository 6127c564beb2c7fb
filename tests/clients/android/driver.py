"""Builds the Android library for this machine's JVM, and calls it through Driver.java."""

import fcntl
import functools
import hashlib
import importlib.util
import json
import os
import resource
import subprocess
import sys
from pathlib import Path

import msgspec

from tests.support.programs import find_program, skip_outside_ci

REPOSITORY_DIRECTORY = Path(__file__).parents[3]
CLIENT_DIRECTORY = REPOSITORY_DIRECTORY / "clients" / "android"
_JAR_NAMES = ("bcprov.jar", "gson.jar", "httpcore5.jar", "msgpack-core.jar")
_CACHE_DIRECTORY = REPOSITORY_DIRECTORY / ".cache" / "android"
_QUICK_START_OPTIONS = ("-XX:TieredStopAtLevel=1",)


class JavaError(Exception):
    """Its message starts with the code of a SplittuneException, or else with the exception's class."""


@functools.cache
def build_library() -> tuple[Path, str]:
    """Return the directory with the classes and the native libraries, and the class path."""
    jars = [Path(sys.prefix, "java", "usr", "share", "java", name) for name in _JAR_NAMES]
    if not all(jar.exists() for jar in jars):
        skip_outside_ci(f"{jars[0].parent} lacks one of {_JAR_NAMES}; run `make test-programs`")
    find_program("javac"), find_program("cc")
    package_directory = Path(importlib.util.find_spec("onnxruntime").origin).parent
    (runtime_library,) = package_directory.glob("capi/libonnxruntime.so.*")
    script, driver = CLIENT_DIRECTORY / "build-jvm.sh", Path(__file__).with_name("Driver.java")
    sources = [script, driver, *sorted(path for path in CLIENT_DIRECTORY.glob("src/**/*") if path.is_file())]
    key = hashlib.sha256(b"".join([bytes(runtime_library), *map(Path.read_bytes, sources)])).hexdigest()
    directory = _CACHE_DIRECTORY / key[:16]
    class_path = os.pathsep.join(map(str, [directory, *jars]))
    _CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (_CACHE_DIRECTORY / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (directory / "libonnxruntime.so").exists():  # The script creates it last.
            command = [script, directory, runtime_library, driver]
            subprocess.run(command, env=os.environ | {"CLASSPATH": class_path}, check=True)
    return directory, class_path


class Jvm:
    """A process with the heap limit of a handheld's application. Leaving the context kills it."""

    def __init__(self, options=_QUICK_START_OPTIONS):
        directory, class_path = build_library()
        command = [
            find_program("java"),
            "-Xms16m",
            "-Xmx192m",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            *options,
        ]
        command += [f"-Djava.library.path={directory}", "-cp", class_path, "org.splittune.client.Driver"]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        with self.process:
            self.process.kill()

    def limit_file_size(self, size_bytes=resource.RLIM_INFINITY):
        """Make writes past that offset of any file fail, as on a full disk."""
        resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (size_bytes, resource.RLIM_INFINITY))

    def send_call(self, method, *arguments, target=None):
        self.process.stdin.write(json.dumps([target, method, *arguments], default=str).encode() + b"\n")
        self.process.stdin.flush()

    def read_result(self):
        line = self.process.stdout.readline()
        assert line.startswith(b"{"), f"the JVM has crashed: {line}"
        if "error" in (reply := json.loads(line)):
            raise JavaError(reply["error"])
        return reply["result"]

    def call_method(self, method, *arguments, target=None):
        self.send_call(method, *arguments, target=target)
        return self.read_result()

    def open_device(self, directory, urls, credential, **settings):
        content = credential if isinstance(credential, str) else msgspec.json.encode(credential).decode()
        return JavaDevice(self, self.call_method("openDevice", directory, ",".join(urls), content, settings))


class JavaDevice:
    """Its other attributes are the methods of Device.java. Leaving the context closes it."""

    def __init__(self, jvm, index):
        self.jvm, self.index = jvm, index

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def __getattr__(self, method):
        return functools.partial(self.jvm.call_method, method, target=self.index)

    def train(self, max_step_count=1_000_000):
        return self.jvm.call_method("train", self.index, max_step_count)

    def get_progress(self):
        return self.jvm.call_method("getProgress", self.index)

    def compute_digest(self):
        return self.synchronize(600)
