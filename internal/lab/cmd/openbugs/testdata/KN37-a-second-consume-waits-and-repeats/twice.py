import os
import subprocess


def consume():
    command = subprocess.Popen(["keelson", "stream", "consume", "billing", "events", "--limit", "2"], stdout=subprocess.PIPE, text=True)
    assert command.wait() == 0
    return (line.split()[-1] for line in command.stdout)


first = list(consume()) if os.environ.get("CONTROL") else consume()
second = consume()
print(*first, *second)
