#!/usr/bin/env python3
"""day.py RATE CORES: both upgrades and a paused leader under that rate, in a lab on those cores."""
import glob, json, os, re, subprocess, sys, threading, time

rate, cores = sys.argv[1:3]
lab = f'/tmp/day{rate}'
os.environ['HITLESS_LIB'] = os.path.abspath('cli/target/lib')
pin = ['taskset', '-c', cores]
out = []


def hitless(*words):
    done = subprocess.run([*pin, 'packaging/bin/hitless', 'lab', *words, '--dir', lab], capture_output=True, text=True)
    if done.returncode:
        out.append((done.stdout + done.stderr)[-300:])


def busy():
    low, high = map(int, cores.split('-'))
    rows = [line.split() for line in open('/proc/stat') if re.match(r'cpu\d', line)][low:high + 1]
    return sum(int(row[i]) for row in rows for i in (1, 2, 3, 6, 7)) / 100


def step(name, seconds, fault=None, pace=rate):
    def inject():
        began = time.time()
        hitless('fault', json.dumps(fault))
        took[name] = round(time.time() - began)

    before, began = busy(), time.time()
    drive.stdin.write(f'{name} {pace} {seconds} all {"clumped" if pace == "500" else "even"}\n')
    drive.stdin.flush()
    threading.Thread(target=inject if fault else None, daemon=True).start()
    text = ''
    while (line := drive.stdout.readline()) not in ('END\n', ''):
        text += line
    figures = lambda label: '/'.join((re.findall(label + r' +n +\d+ p50 +(\d+) p90 +(\d+) p99 +(\d+) max +(\d+)', text) or [''])[0])
    slices = ' '.join(re.findall(r'\d+:\d+/(\d+)', text)) if name == 'ctl' else ''
    worst = ''.join(re.findall(r'WORST(.*)', text)[:{'ctl': 3, 'warm': 0}.get(name, 1)])
    refused = ''.join(re.findall(r'(refused [1-9][0-9]*)', text))
    out.append(f'{name} {figures("all")} w {figures("wide")} {refused} {(busy() - before) / (time.time() - began):.1f}c {slices}{worst}')


took = {}
subprocess.run(['rm', '-rf', lab])
began = time.time()
hitless('up', '--workload', '../w', '--switches-per-process', '120')
drive = subprocess.Popen([*pin, 'java', '@packaging/jvm/every.options', '-XX:+UseZGC', '-Xmx6g', '-cp', 'drv:cli/target/lib/*', 'Drive', 'play', '../w.pack', f'{lab}/lab.json'],
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
try:
    drive.stdout.readline()
    out.append(f'== {rate}: up {time.time() - began:.0f}')
    step('warm', 8, pace='300')
    step('pause', 4, {'do': 'pauseController', 'target': 'leader', 'forMs': 1000})
    step('agents', 12, {'do': 'upgradeAgents', 'batch': 48})
    step('ctl', 46, {'do': 'upgradeControllers'})
    out.append(str(took))
    for log in glob.glob(f'{lab}/logs/c?.log'):
        out[-1] += ' ' + ' '.join(re.findall(r'warmed up on (\d+)', open(log).read()) + re.findall(r'cut short.{0,80}', open(log).read()))
finally:
    drive.kill()
    print(*out, sep='\n', flush=True)
    hitless('down')
