# Cinder's upload left a volume that could not be deleted

**How it showed.** An independent test of clients at 7384e329 restarted a gateway during an upload to an image. The upload succeeded, and Cinder could never delete or revert the volume afterwards.

**The cause.** NBD has no way for a client to say that it will only read, so the upload's first connection stayed as an absent writer. The second never wrote, so its goodbye did not end the first.

**The fix.** A client can put `?read-only` after an export's name, and the upload does. An absent client that could only read keeps no volume.

**Other options.** A copy from a snapshot needs no change to the gateway. But a full cell and a hydrating volume refuse snapshots, and a killed service would leave one behind.

**What is left.** A service that is killed while it writes an image to a volume is an absent writer, like any other, until `weir volume evict`.

**What it cost.** The driver cannot upload through a gateway of 0.4.0.

**The test.** `test_an_upload_whose_connection_has_broken_leaves_the_volume_unused` in `drivers/cinder/tests/test_driver.py`.
