import subprocess
import sys

# Each finalizer lets another thread run within a collection. A cycle's does so before any garbage is freed. One of `old` is
# only held by garbage, so its turn comes when some of that is freed or half cleared.
DECODE_ON_TWO_THREADS = """
import gc, random, threading
from keelson._wire import Response

def decode():
    Response.FromString(data).worker.log

class Switch:
    def __del__(self):
        (other := threading.Thread(target=decode)).start()
        other.join()

class Cycle(Switch):
    def __init__(self):
        self.cycle = self

    def __del__(self):
        drop_old()
        super().__del__()
        drop_old()

def drop_old():
    if old and random.random() < 0.5:
        (cycle := [old.pop()]).append(cycle)

random.seed(1)
data = Response(worker=dict(log="x")).SerializeToString()
old = [Switch() for _ in range(200)]
gc.collect()
gc.freeze()
while old:
    gc.set_threshold(random.randrange(1, 20))
    Cycle()
    decode()
    drop_old()
    gc.collect(random.randrange(3))
gc.collect()
"""


def test_a_thread_decodes_while_another_collects_garbage():
    ended = subprocess.run([sys.executable, "-c", DECODE_ON_TWO_THREADS], capture_output=True, text=True)
    assert (ended.returncode, ended.stderr) == (0, "")
