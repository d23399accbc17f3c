#!/usr/bin/env python3
"""Puts time marks along a commit's path into the sources of a scratch checkout."""
import glob
files={f.rsplit('hitless/',1)[1][:-5]:f for f in glob.glob('**/src/main/java/**/*.java',recursive=True)}
SRC='''package dev.hitless.%s;
public final class Tr {
  static final int N=1<<18; static final String[] L=new String[N]; static final long[] D=new long[2*N];
  static final java.util.concurrent.atomic.AtomicInteger n=new java.util.concurrent.atomic.AtomicInteger();
  public static void m(String l,long k){int i=n.getAndIncrement()&(N-1); D[2*i]=System.nanoTime(); D[2*i+1]=k; L[i]=l;}
  static { String d=System.getenv("MARKS"); if(d!=null) Thread.ofPlatform().daemon().name("marks").start(()->{
    try(var w=new java.io.BufferedWriter(new java.io.FileWriter(d+"/"+ProcessHandle.current().pid()+".%s.m"))){
      int at=0,to=0; while(true){Thread.sleep(500); for(;at<to;at++){int i=at&(N-1); w.append(L[i]).append(' ').append(Long.toString(D[2*i+1])).append(' ').append(Long.toString(D[2*i])).append('\\n');} to=n.get(); w.flush();}
    }catch(Exception e){}});}
}'''
for m in 'policy','openflow': open(f'{m}/src/main/java/dev/hitless/{m}/Tr.java','w').write(SRC%(m,m))
def at(name,anchor,label,key,after=False,cond='true'):
    f,=[v for k,v in files.items() if ('/'+k).endswith('/'+name)]; s=open(f).read()
    if anchor not in s: print('no place for',label); return
    m=f' if({cond}) dev.hitless.{"openflow" if "softswitch" in f else "policy"}.Tr.m({label if chr(34) in label else chr(34)+label+chr(34)},{key}); '
    open(f,'w').write(s.replace(anchor,anchor+m if after else m+anchor,1))
R='request.getTenant().hashCode()'; T='tenant.id().value().hashCode()'
at('HitlessClient','CommitRequest named =','start',R)
at('HitlessClient','dispatcher.submit(call);\n    return call.result()\n        .handle','encoded',R)
at('CallExecutor','return front.parse(endpoint, call.context(), body, call.memory()::add);','body','0',cond='body.size()>100000')
at('CommitHandler','int level = levelFor(request);','parsed',R)
at('CommitHandler','Answer answer = ask(desk, caller, call);','packed','call.getTenant().hashCode()')
at('CommitHandler','AuditedCall.onAnswer(answer);','answer','call.getTenant().hashCode()')
at('ResolvedChange','var budget = new WorkBudget(STEPS_WITH_THE_DRAFT);','draft',T)
at('ResolvedChange','return drafts;','drafted',T)
at('Rollout','proposed = step;','"propose"+(record.hasBegin()?1:record.hasCommit()?2:3)',T)
at('Rollout','proposed = step;','"num"+tenant.number().value()',T)
K='(record.getTenant().hasBegin()?1:record.getTenant().hasCommit()?2:3)'; C='record.getIncarnation()==incarnation&&record.hasTenant()'
at('LedgerReplica','Applied applied = applyAndTimeFlips(record);','"back"+'+K,'record.getTenant().getTenant().hashCode()',cond=C)
at('LedgerReplica','Applied applied = applyAndTimeFlips(record);','"applied"+'+K,'record.getTenant().getTenant().hashCode()',True,C)
W=lambda w:f'({w}.getRowsCount()>0&&{w}.getRows({w}.getRowsCount()-1).getVersion()>{w}.getCommitted().getVersion()?"P":"F")'
at('SliceWriter','long digest = target.desiredDigest();',W('write')+'+"made"',T)
at('SliceWriter','writing--;',W('write')+'+"ack"',T)
at('AgentConnection','if (orders.getOrders(0).hasWrite()) {',W('orders.getOrders(0).getWrite()')+'+"sent"','orders.getOrders(0).getWrite().getTenant()',True)
at('ControllerStream','public void onMessage(Orders message) {',W('message.getOrders(0).getWrite()')+'+"got"','message.getOrders(0).getWrite().getTenant()',True,'message.getOrdersCount()>0')
at('OrderBatch','return ReportBuilder.written();',W('write')+'+"flows"','write.getTenant()')
at('Fence','for (OrderBatch.Taken taken : batch.taken()) {',W('taken.order().getWrite()')+'+"done"','taken.order().getWrite().getTenant()',True)
at('control/Session','TableChange change = datapath.tables().','sw0','mods.hashCode()*0+System.identityHashCode(mods)'[18:],cond='mods.size()>20')
at('control/Session','datapath.witness().accept(change);','sw1','System.identityHashCode(mods)',cond='mods.size()>20')
at('control/Session','datapath.witness().accept(change);','sw2','System.identityHashCode(mods)',True,cond='mods.size()>20')
P='parcel.getIncarnation()+parcel.getSequence()'
at('Proposer','long term = raft.term();','a.take',P)
at('LocalRaft','CompletableFuture<ParcelPlace> append(Parcel parcel) {','a.lead',P,True)
at('FollowerAppender','long told = Math','a.send','first',cond='next>first')
at('InboundRaftFilter','standing.heardFromLeader();','a.in','request.getEntries(0).getIndex()',cond='request.getEntriesCount()>0')
at('InboundRaftFilter','syncNames();','a.synced','request.getEntries(0).getIndex()')
at('InboundRaftFilter','syncNames();','a.out','request.getEntries(0).getIndex()',True)
at('FollowerAppender','follower.updateMatchIndex(','a.ack','sent.first()')
at('RatisStateMachine','int cost = content.size()','"link"+('+P+')','entry.getIndex()')
at('RatisStateMachine','int cost = content.size()','a.commit','entry.getIndex()')
at('StateDriver','RocksStore live =','a.core','position.index()')
