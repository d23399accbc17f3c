import sys,json,collections,subprocess,glob,runpy
from pathlib import Path
d=sys.argv[1]
X=runpy.run_path('scripts/explain-run'); run=X['Run'](Path(d))
C=run.commits; r=run.report
q=lambda v,*s:'/'.join('%.0f'%sorted(v)[min(len(v)-1,int(x*len(v)))] for x in s) if v else '-'
def ph(cs):
    t=collections.Counter()
    for c in cs: t.update(c['spentMs'])
    return ' '.join('%s %.0f'%(k[:4],v/len(cs)) for k,v in sorted(t.items()) if v/len(cs)>=15)
print('passed' if r['passed'] else str(r['failures'])[:150],r['client'],r['load']['seconds'])
T=sorted({c['atMs'] for c in C if c['label']=='backlog'}); K=open('/tmp/knobs').read().splitlines()+['']*20
for t,k in zip(T,K):
    B=sorted((c for c in C if c['label']=='backlog' and c['atMs']==t),key=lambda c:c['inForceMs']); n=len(B); s=t/1000
    ran,ready=run.threads(s,s+3); g=run.growth(s-1,s+3.5)
    G=lambda x:sum(v for k,v in g.items() if x in k)*4.5
    print('\n#%d [%s]'%(s,k.partition(' ')[2]),q([c['inForceMs'] for c in B],.02,.25,.5,.75,.9,.99),'after',q([c['inForceMs'] for c in C if t<c['atMs']<t+4000],.5,.9),'later',q([c['inForceMs'] for c in C if t+7000<c['atMs']<t+10000],.5,.9))
    print(ph(B[n//4:n*9//10]))
    print(run.machine(s-.5,s+3.2).replace('switches','sw').replace('stolen','st'),'batches %.0f writes %.0f calls %.0f'%(G('decider_batch_seconds_count'),G('writes_sent'),G('call="Commit"')))
print(*(B[int(n*x)]['summary'][:110] for x in (.1,.3,.5,.7,.8,.9)),sep='\n')
by=[collections.Counter(),collections.Counter()]
for t in T:
    for m,c in zip(by,run.threads(t/1000,t/1000+3)):
        for (name,th),v in c.items(): m[X['role_of'](name)+'/'+th]+=v/len(T)
print(', '.join('%s %.2f+%.2f'%(k,v,by[1][k]) for k,v in by[0].most_common(24)))
print(', '.join('%s %.0f'%(k[8:].replace('_total',''),v*4.5) for k,v in g.items() if k.startswith('hitless') and v*4.5>60 and 'seconds' not in k),flush=True)
W=','.join(str(int(r['setting']['startUnixMs']+t)) for t in T)
for th,top in (('decider',230),('call|api.*',40)): subprocess.run(['java','experiment/Prof.java',th,W,'3000',str(top),*glob.glob(d+'/*.jfr')])
