package limits

import "hash/crc32"

// Shards is how many parts a cell's sessions are in. It divides evenly among any number of nodes up to six.
const Shards = 60

// ShardOf returns the shard of the session with the given ID.
func ShardOf(id []byte) int { return int(crc32.ChecksumIEEE(id) % Shards) }
