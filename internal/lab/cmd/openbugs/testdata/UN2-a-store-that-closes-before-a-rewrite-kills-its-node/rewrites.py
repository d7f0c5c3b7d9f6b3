# Returns as soon as a store makes a blob file with no table's file beside it, which only a rewrite does. It fails if none does in time.
import glob, os, sys, time

dirs = glob.glob('node1/partition-*/member-*/state-*')
def files(d): return {f for f in os.listdir(d) if f.endswith(('.blob', '.sst'))}
old, table_at, begin = {d: files(d) for d in dirs}, {}, time.time()
while time.time() < begin + int((sys.argv + [45])[1]):
    for d in dirs:
        now = files(d)
        new, old[d] = now - old[d], now
        if new: print(round(time.time() - begin, 3), d.split('/')[1], sorted(new))
        if any(f.endswith('.sst') for f in new): table_at[d] = time.time()
        elif new and not any(f'{int(b[:6]) + 1:06}.sst' in now or f'{int(b[:6]) - 1:06}.sst' in now and time.time() - table_at.get(d, 0) < 0.02 for b in new): sys.exit(0)
    time.sleep(0.001)
sys.exit(1)
