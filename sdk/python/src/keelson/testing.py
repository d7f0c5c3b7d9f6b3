"""Fixtures for pytest, which finds them by itself once the package is installed."""

import os
import shutil
import socket
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

# Another process may take a port between the look at it and the node's start.
_TRIES = 3


@contextmanager
def run_node() -> Iterator[str]:
    """Runs a real node on a temporary folder, and gives its address. The program is $KEELSON_PROGRAM, or else `keelson` on the PATH."""
    if not (program := shutil.which(os.environ.get("KEELSON_PROGRAM") or "keelson")):
        raise FileNotFoundError("the tests need the program keelson: put it on the PATH, or name it in $KEELSON_PROGRAM")
    env = {name: value for name, value in os.environ.items() if not name.startswith("KEELSON_")}
    said = ""
    for _ in range(_TRIES):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        with tempfile.TemporaryDirectory(prefix="keelson-") as folder:
            command = [program, "dev", "--port", str(port), "--dir", folder]
            with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as node:
                try:
                    for line in node.stdout or ():
                        said += line
                        if line.startswith("Keelson is ready"):
                            yield f"127.0.0.1:{port}"
                            return
                finally:
                    node.terminate()
    raise RuntimeError(f"the node has not started:\n{said}")


@pytest.fixture(scope="session")
def keelson_addr() -> Iterator[str]:
    """The address of a node that all tests share."""
    with run_node() as addr:
        yield addr


@pytest.fixture
def keelson_node(keelson_addr: str, monkeypatch: pytest.MonkeyPatch) -> str:
    """Has `keelson.connect()` lead to that node, in a namespace of this test's own. It gives the address."""
    for name in ("KEELSON_TOKEN", "KEELSON_CA", "KEELSON_CERTS"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("KEELSON_ADDR", keelson_addr)
    monkeypatch.setenv("KEELSON_NAMESPACE", f"test-{uuid.uuid4().hex}")
    return keelson_addr
