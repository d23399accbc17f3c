import sys,json,gzip,os
from multiprocessing import Pool
w=sys.argv[1]; variants=sys.argv[2:]
L=[json.loads(l) for l in gzip.open(w+'/commits.jsonl.gz')]
used={l['tenant'] for l in L}
def keep(p):
    k=[l for l in gzip.open(p) if json.loads(l)['tenant'] in used]
    with gzip.open(p,'wb',1) as f: f.write(b''.join(k))
import multiprocessing
with multiprocessing.get_context('fork').Pool() as p: p.map(keep,[w+'/tenants/'+f for f in os.listdir(w+'/tenants')]+[w+'/probes.jsonl.gz'])
first={}
for n,l in enumerate(L):
    if l['class'].endswith('backlog'): first.setdefault(l['atMs'],n)
open('/tmp/knobs','w').write(''.join('%d %s\n'%(n,v.replace(',',' ')) for n,v in zip(first.values(),variants)))
print(len(used),list(first))
