#!/bin/sh
# A real S3 server for the record, if SeaweedFS's weed is on the PATH: BUCKET_SERVER=$PWD/record/seaweed.sh record/run SEED three
set -eu
mkdir seaweed
cd seaweed
echo '{"identities":[{"name":"desk","credentials":[{"accessKey":"access","secretKey":"secret"}],"actions":["Read","Write","List"]}]}' >keys.json
weed server -dir=. -ip=127.0.0.1 -filer -master.volumeSizeLimitMB=256 -volume.max=30 &
for name in tips mirror; do
	until echo s3.bucket.list | weed shell -master=127.0.0.1:9333 | grep -q $name; do
		echo s3.bucket.create -name $name | weed shell -master=127.0.0.1:9333 || sleep 1
	done
done
exec weed s3 -filer=127.0.0.1:8888 -config=keys.json -ip.bind=127.0.0.1 -port=8333
