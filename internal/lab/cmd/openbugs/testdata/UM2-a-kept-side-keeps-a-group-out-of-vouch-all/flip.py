"""flip.py PID TEXT flips one bit of a value wherever that lies in the memory of this check's own node, as bad RAM would."""

import sys

pid, text, found = sys.argv[1], sys.argv[2].encode(), 0
with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
    for line in open(f"/proc/{pid}/maps").readlines():
        begin, end = (int(x, 16) for x in line.split()[0].split("-"))
        for start in range(begin, end, 1 << 22) if line.split()[1] == "rw-p" else ():
            memory.seek(start)
            data = memory.read(min(end - start, 1 << 22))
            at = data.find(text)
            while at >= 0:
                memory.seek(start + at + 3)
                memory.write(bytes([text[3] ^ 1]))
                found, at = found + 1, data.find(text, at + 1)
sys.exit(0 if found else 1)
