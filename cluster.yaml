# The cluster that `./beacon cluster start` runs on this machine. docs/configuration.md describes every key.
data_directory: data
host: 127.0.0.1
base_port: 10000

gateways: 1
partitions: 2
spares: 1
journals: 3
feeds: 2
coordinators: 3
zookeepers: 3

pairs:
  - {symbol: BTC-USD, tick_size: 0.01, lot_size: 0.00000001}
  - {symbol: ETH-USD, tick_size: 0.01, lot_size: 0.00000001}
  - {symbol: SOL-USD, tick_size: 0.001, lot_size: 0.0001}
  - {symbol: ETH-BTC, tick_size: 0.00001, lot_size: 0.00000001}
