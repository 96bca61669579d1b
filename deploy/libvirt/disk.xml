<disk type='network' device='disk'>
  <!-- stop: a full cluster, or an outage longer than the delay below, pauses the guest and does not fail its disk. -->
  <driver name='qemu' type='raw' cache='none' discard='unmap' detect_zeroes='unmap' error_policy='stop' rerror_policy='stop'/>
  <!-- The name is the export that `weir volume attach` has given this VM. -->
  <source protocol='nbd' name='web-1/5f0c8e2a9b71d364' tls='yes'>
    <host name='localhost' port='10809'/>
    <!-- A gateway's restart is then a pause. Needs libvirt 9.2. -->
    <reconnect delay='120'/>
  </source>
  <target dev='vdb' bus='virtio'/>
  <blockio logical_block_size='512' physical_block_size='4096'/>
</disk>
