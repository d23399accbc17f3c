import jdk.jfr.consumer.*; import java.nio.file.*; import java.util.*;
public class Prof { public static void main(String[] a) throws Exception {
 String th=a[0]; long[] from=Arrays.stream(a[1].split(",")).mapToLong(Long::parseLong).toArray(); long len=Long.parseLong(a[2]); int top=Integer.parseInt(a[3]);
 Map<String,Integer> inc=new HashMap<>(), threads=new HashMap<>(); int n=0;
 for(int i=4;i<a.length;i++){ try(var f=new RecordingFile(Path.of(a[i]))){ while(f.hasMoreEvents()){ var e=f.readEvent(); String t=e.getEventType().getName();
  if(!t.equals("jdk.ExecutionSample")&&!(t.equals("jdk.NativeMethodSample")&&th.equals("decider"))&&!t.equals("jdk.CPUTimeSample"))continue; long ms=e.getStartTime().toEpochMilli(); if(Arrays.stream(from).noneMatch(x->ms>=x&&ms<x+len))continue;
  var tt=e.hasField("sampledThread")?e.getThread("sampledThread"):e.getThread(); if(tt==null||e.getStackTrace()==null)continue; String name=String.valueOf(tt.getJavaName()).replaceAll("[-#]?\\d+",""); threads.merge(name,1,Integer::sum); if(!name.matches(th))continue;
  int w=t.equals("jdk.NativeMethodSample")?1:1; n+=w; Set<String> seen=new HashSet<>();
  for(var fr:e.getStackTrace().getFrames()){String c=fr.getMethod().getType().getName(); if(!c.startsWith("dev.hitless")||c.contains("$$Lambda")||fr.getMethod().getName().startsWith("lambda"))continue; String k=c.substring(c.lastIndexOf('.')+1)+"."+fr.getMethod().getName(); if(seen.add(k))inc.merge(k,w,Integer::sum);} } }catch(Exception x){} }
 int N=n; System.out.println(n+" samples"); threads.entrySet().stream().sorted((x,y)->y.getValue()-x.getValue()).limit(10).forEach(e->System.out.print(e+" ")); System.out.println();
 inc.entrySet().stream().sorted((x,y)->y.getValue()-x.getValue()).limit(top).forEach(e->System.out.printf("%s %.1f, ",e.getKey(),100.0*e.getValue()/N)); System.out.println(); }}
