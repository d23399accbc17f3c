#!/bin/bash
# In a checkout: builds it, makes its start-up caches, and the workload that both checkouts share.
set -e
. scripts/jdk.sh
scripts/build
here=$(dirname "$0")
mkdir -p drv && javac -proc:none -d drv -cp 'cli/target/lib/*' "$here/Drive.java"
(./hitless lab generate steady --scale 0.001 --seconds 1 --out tiny && ./hitless lab up --dir /tmp/t$$ --workload tiny && ./hitless lab down --dir /tmp/t$$) >/dev/null 2>&1 &
if [ ! -e ../w.pack ]; then
  ./hitless lab generate steady --scale "${SCALE:-0.25}" --rate 500 --seconds "${SECONDS_:-25}" --seed 6901 --out ../w 2>/dev/null
  python3 - <<'END' &
import glob, gzip, re
name = lambda line: re.search(rb'"tenant":"([^"]*)', line)[1]
read = lambda path: (gzip.open if path.endswith('gz') else open)(path, 'rb')
wanted = {name(line) for line in read(glob.glob('../w/commits*')[0])}
for path in glob.glob('../w/tenants/*'):
    kept = b''.join(line for line in read(path) if name(line) in wanted)
    open(path, 'wb').write(gzip.compress(kept, 1) if path.endswith('gz') else kept)
END
  java -cp 'drv:cli/target/lib/*' Drive pack ../w ../w.pack
fi
wait
