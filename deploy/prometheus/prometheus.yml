# Scrapes the cluster of the default cluster.yaml. Each member's HTTP port is its first port + 2.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: beacon
    # Members that are not on loopback need the output of `beacon key monitoring-token`:
    # authorization: {credentials_file: /etc/prometheus/beacon-token}
    # Members that use TLS need a second job with:
    # scheme: https
    # tls_config: {ca_file: /etc/beacon/tls/ca.pem}
    static_configs:
      - targets:
          - 127.0.0.1:10002 # gateway-0
          - 127.0.0.1:10402 # feed-0
          - 127.0.0.1:10410 # feed-1
          - 127.0.0.1:10602 # coordinator-0
          - 127.0.0.1:10610 # coordinator-1
          - 127.0.0.1:10618 # coordinator-2
          - 127.0.0.1:10702 # zookeeper-0
          - 127.0.0.1:10710 # zookeeper-1
          - 127.0.0.1:10718 # zookeeper-2
          - 127.0.0.1:10802 # journal-0
          - 127.0.0.1:10810 # journal-1
          - 127.0.0.1:10818 # journal-2
          - 127.0.0.1:11402 # partition-0
          - 127.0.0.1:11410 # partition-1
          - 127.0.0.1:11202 # partition-2, the spare
          # The --monitoring-listen addresses of the sink and the API, if they run:
          # - 127.0.0.1:8082 # sink
          # - 127.0.0.1:8081 # api
