import sys, importlib.machinery, pathlib
ex = importlib.machinery.SourceFileLoader("ex", "scripts/explain-run").load_module()
run = ex.Run(pathlib.Path(sys.argv[1]))
run.commits = ex.lines_of(pathlib.Path(sys.argv[1]) / "commits.jsonl")
print("passed", run.report["passed"], run.report["moves"], [(f["name"], f["untilMs"]) for f in run.report["faults"]])
for a, b in ((0, 5), (5, 11), (20, 25), (25, 30)):
    cs = run.commits_in(a, b)
    print(a, ex.quantiles((c["inForceMs"] for c in cs), .5, .9, .99, 1), ex.mean_phases(cs).replace("ing", ""), "|", run.machine(a, b).split("stolen")[-1])
ran, ready = run.threads(0, 30)
for n in ("agent-port", "C2 Comp", "log-|group"):
    k = [k for k in ran if k[0][0] == "c" and ex.re.search(n, k[1])]
    print(n, "%.1f+%.1f" % (sum(ran[x] for x in k), sum(ready[x] for x in k)), end="; ")
for label in ("backlog", "small", ""):
    print(label or "ALL", ex.quantiles((c["inForceMs"] for c in run.commits if c["label"].endswith(label)), .5, .9, .99, 1), end="; ")
