#!/usr/bin/env python3
"""Prints the median times of the marks in a folder, in ms, and the JVMs' pauses."""
import sys,glob,re,bisect
from collections import defaultdict as D
d=sys.argv[1]; by=D(list); starts=[]; num={}; link={}; sw=D(dict); role={}; ap=D(list)
for f in glob.glob(d+'/*.m'):
    pid=f.rsplit('/',1)[1].split('.')[0]
    for line in open(f):
        try: l,k,t=line.split(); k=int(k); t=int(t)/1e6
        except ValueError: continue
        if l in('start','Pgot','sw0','a.core'): role[pid]={'start':'lab','Pgot':'ag','sw0':'sw','a.core':'ctl'}[l]
        if l=='start': starts.append((t,k))
        elif l[:3]=='num': num[k]=int(l[3:])
        elif l[:4]=='link': link[int(l[4:])]=k
        elif l[:2]=='sw': sw[pid,k][l]=t
        elif l[:2]=='a.': ap[k].append((t,l[2:],pid))
        else: by[k].append((t,l))
for v in by.values(): v.sort()
q=lambda v,p=.5: sorted(v)[int(len(v)*p)] if v else -1
starts=sorted(starts)[-int(sys.argv[2]):]; t0,t1=starts[0][0],starts[-1][0]
res={'wide':D(list),'small':D(list)}; big=[]
for t,k in starts:
    end=next((x for x,l in by[k] if x>t and l=='answer'),None)
    if not end: continue
    m=D(list)
    for x,l in by[k]+by[num.get(k,-1) or -1]:
        if t<=x<=end: m[l].append(x-t)
    kind='wide' if len(m['Pmade'])>50 else 'small' if len(m['Fmade'])<20 else None
    if kind=='wide': m['body']=[x-t for x,l in by[0] if l=='body' and t<=x<=end][:1]; big+=[t+x for x in m['propose1']]
    for l,v in m.items():
        if kind and v: res[kind][l].append((min(v),q(v),q(v,.9),max(v)))
for kind,r in res.items():
    tot=[x[0] for x in r['answer']]
    print(kind,len(tot),'p10/67/99 %.0f/%.0f/%.0f:'%(q(tot,.1),q(tot,.67),q(tot,.99)),*[l+' '+('/'.join('%.0f'%q([x[i] for x in v]) for i in range(4)) if l[0] in'PF' and kind=='wide' else '%.1f'%q([x[3] for x in v])) for l,v in sorted(r.items(),key=lambda e:q([x[1] for x in e[1]]))])
A=D(lambda:D(list))
for p,i in link.items():
    m=sorted(ap[p]+ap[i])
    if not m or m[0][1]!='take' or not t0<m[0][0]<t1: continue
    t,_,o=m[0]; kind='big' if any(0<t-x<3 for x in big) else 'leader' if any(l=='lead' and w==o for _,l,w in m) else 'follower'; seen=set()
    for x,l,w in m[1:]:
        if l not in seen and (w==o or l not in('commit','core')): seen.add(l); A[kind][l].append(x-t)
for kind,r in A.items(): print(kind,*['%s %.2f'%(l,q(v)) for l,v in r.items()],'p90 %.1f'%q(r['core'],.9))
s=[v for v in sw.values() if len(v)==3 and v['sw0']>t0]
print('switch us: apply %.0f feed %.0f'%(1e3*q([v['sw1']-v['sw0'] for v in s]),1e3*q([v['sw2']-v['sw1'] for v in s])),end='; pauses>1ms /s,p50,max: ')
G=D(list)
for pid,r in role.items():
    for f in glob.glob(f'{d}/{pid}.gc'):
        G[r]+=[int(n)/1e6 for t,n in re.findall(r'\[(\d+)ns.*Total: (\d+)',open(f).read()) if t0<int(t)/1e6<t1 and int(n)>1e6]
print(*['%s %.1f,%.0f,%.0f'%(r,len(v)*1e3/(t1-t0),q(v),max(v)) for r,v in G.items() if v])
B=D(list)
for t,k in starts: B[int((t-t0)/5e3)].append(next((x for x,l in by[k] if x>t and l=='answer'),t)-t)
print('per 5 s p50/over100/max',*['%.0f/%d/%.0f'%(q(v),sum(x>100 for x in v),max(v)) for v in B.values()])
