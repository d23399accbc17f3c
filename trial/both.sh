#!/bin/bash
. scripts/jdk.sh
here=$(dirname "$0")
timeout 170 python3 "$here/day.py" 20 21-31 >/tmp/20.out 2>&1 &
timeout 170 python3 "$here/day.py" 500 0-20 >/tmp/500.out 2>&1
wait
cat /tmp/20.out /tmp/500.out
