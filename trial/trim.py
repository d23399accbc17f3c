#!/usr/bin/env python3
"""Leaves only the tenants that commit in a workload, in place."""
import glob,gzip,json,os,re,sys,multiprocessing
w=sys.argv[1]; op=lambda p:(gzip.open if p.endswith('.gz') else open)(p,'rb'); name=re.compile(rb'"tenant": ?"([^"]+)')
used={name.search(l)[1] for p in glob.glob(w+'/commits.*') for l in op(p)}
def cut(p):
    kept=[l for l in op(p) if name.search(l)[1] in used]; os.remove(p); open(p.removesuffix('.gz'),'wb').write(b''.join(kept))
multiprocessing.Pool(len(os.sched_getaffinity(0))).map(cut,glob.glob(w+'/tenants/*')+glob.glob(w+'/probes.*'))
