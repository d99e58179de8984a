#!/usr/bin/env python3
"""Kafka with SASL, ACLs and re-authentication every 3 s, under load: rights that are withdrawn for a while, and a killed broker. A tool that explores."""
from kk import *
def jaas(user): return ["security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", f'sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="{user}" password="test";']
def case(lab):
    d = lab.driver
    def grant(kind): d("allow", "kestrel", kind, "kestrel.", "PREFIXED", "ALL")
    for kind in "TOPIC", "GROUP", "TRANSACTIONAL_ID": grant(kind)
    for op in "DESCRIBE_CONFIGS", "ALTER": d("allow", "kestrel", "CLUSTER", "kafka-cluster", "LITERAL", op)
    lab.up("--replicas", 1, "--feeds", 0, properties=jaas("kestrel")); lab.step("register-consumer", "--stream", "trades-1", "risk", "--java-client"); lab.step("register-consumer", "--stream", "trades-1", "audit", "--java-client")
    open(lab.work + "/risk.properties", "w").write("\n".join(jaas("risk")))
    def attempt(what):
        own = Driver(lab, lab.servers); own("bus", lab.servers, lab.id, lab.work + "/risk.properties", "trades-1")
        try: own("open", "trades-1", "risk"); say(what, "opened", own("poll", "risk", 500))
        except DriverError as e: say(what, "FAILED", str(e)[:300])
        own.process.kill()
    for op in "READ", "DESCRIBE": d("allow", "risk", "TOPIC", lab.topic(""), "PREFIXED", op)
    d("allow", "risk", "TOPIC", lab.topic("positions"), "LITERAL", "WRITE"); d("allow", "risk", "GROUP", lab.topic("risk"), "PREFIXED", "ALL"); time.sleep(1); attempt("own group")
    d("allow", "risk", "GROUP", lab.topic(""), "PREFIXED", "DESCRIBE"); time.sleep(1); attempt("describe all groups")
    d("allow", "risk", "TOPIC", lab.topic(""), "PREFIXED", "DESCRIBE_CONFIGS"); time.sleep(1); attempt("topic configs")
    client = lab.client(); client("consume", "trades-1", "audit", lab.work + "/audit"); load = lab.load(200, 80)
    def look(what):
        s = lab.status(); say(what, [(x["name"], {k: v for k, v in x.items() if k.endswith("_id")}) for x in s["streams"] if x["name"] in ("results-1", "trades-1")], open(lab.work + "/audit").read()[-200:].split("\n")[-2:])
    time.sleep(10); look("reauthenticated"); lab.kill(1); time.sleep(2); lab.boot(1); time.sleep(20); look("broker back")
    for kind in "GROUP", "TRANSACTIONAL_ID", "TOPIC":
        d("forget", "kestrel", kind); time.sleep(7); look("without " + kind); grant(kind); time.sleep(7); look("with " + kind)
    load.wait(100); say(open(load.log).read()[-600:]); time.sleep(8); look("end"); print(lab.run("status").text); lab.step("verify", check=False)
    print(subprocess.run(f"grep -h '^#' {lab.work}/audit | cut -c1-200 | sort | uniq -c; grep -ih 'exception' {lab.dir}/logs/* | cut -c14-260 | head -40", shell=True, capture_output=True, text=True).stdout)
main(case, secure=True, settings=TUNED + QUICK + ["listener.name.clients.plain.connections.max.reauth.ms=3000"])
