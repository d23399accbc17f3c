"""Keeps only the tenants of a workload that commit."""
import glob, gzip, re, sys
from multiprocessing import Pool
w = sys.argv[1]
name = re.compile(rb'"tenant":"([^"]+)"')
used = {name.search(line)[1] for line in gzip.open(f"{w}/commits.jsonl.gz")}
def trim(file):
    lines = [line for line in gzip.open(file) if name.search(line)[1] in used]
    with gzip.open(file, "wb", 1) as out:
        out.writelines(lines)
with Pool() as pool:
    pool.map(trim, glob.glob(f"{w}/tenants/*.gz") + [f"{w}/probes.jsonl.gz"])
