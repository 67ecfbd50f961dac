#!/usr/bin/env python3
# Experiment only. tune.py BEACON PASSES VARIANT...: switches variants every 3 s at the peak of slice.
import sys,subprocess,os,re,time,collections,json,shutil,glob,tempfile,statistics as st,random
beacon=sys.argv[1]; V=sys.argv[3:]; order=[v for _ in range(int(sys.argv[2])) for v in random.sample(V,len(V))]
out=tempfile.mkdtemp(dir='.'); out=os.path.abspath(out); tune=out+'/tune'; open(tune,'w').write(V[-1])
s=open(os.path.dirname(os.path.abspath(__file__))+'/../scenarios/slice.yaml').read().split('events:')[0].replace('at_seconds: 6','at_seconds: 1').replace('duration_seconds: 30',f'duration_seconds: {7+3*len(order)}')
open(out+'/s.yaml','w').write(s)
p=subprocess.Popen([beacon,'bench',out+'/s.yaml','--output',out+'/run'],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True,env={**os.environ,'TUNE':tune})
for l in p.stdout:
    if 'Warming up for' in l: break
t0=time.time()+5; ns={p.pid:'gen'}
for d in glob.glob('/proc/[0-9]*'):
    try: c=open(d+'/cmdline').read().split('\0')
    except OSError: continue
    if 'node' in c and c[0].endswith('java') and any(out in x for x in c): ns[int(d[6:])]=[x for x in c if re.fullmatch(r'(--\w+=)?[a-z]+-\d+',x)][-1].split('=')[-1][:3]
def snap():
    r=collections.Counter()
    for pid,n in ns.items():
        f=open(f'/proc/{pid}/stat').read().rsplit(')')[1].split(); r[n]+=int(f[11])+int(f[12])
    return r
def until(t): time.sleep(max(0,t0+t-time.time()))
cpu=collections.defaultdict(list)
for i,v in enumerate(order):
    until(6.5+3*i); open(tune,'w').write(v); until(7+3*i); a=snap(); until(9+3*i); cpu[v].append(snap()-a)
rest=p.stdout.read(); p.wait()
r=json.load(open(out+'/run/report.json')); shutil.rmtree(out)
print('err',r['violation_count'],r['unresolved_command_count'],'steal %.3f'%r['machine']['steal_fraction'],'moves',len(r['migrations']),len(r['takeovers']),'| p50 p99 | sync commit | gat par jou fee gen')
for v in V:
    secs=[7+3*i+k for i,x in enumerate(order) if x==v for k in (0,1)]
    f=lambda k:st.median(max(q[k] for q in r['time_series'][x]['populations'].values()) for x in secs)
    g=lambda k:st.median([e['p50_ms'] for e in r['stage_latencies'] if e['second'] in secs and e['stage']==k] or [0])
    print(v,'%.2f %.1f | %.2f %.2f |'%(f('p50_ms'),f('p99_ms'),g('journal_sync'),g('commit')),*['%.2f'%(st.mean(c[n] for c in cpu[v])/200) for n in 'gat par jou fee gen'.split()])
