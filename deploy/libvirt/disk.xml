<disk type='network' device='disk'>
  <!-- enospace: a full cluster pauses the guest, and does not fail its writes. -->
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='enospace'/>
  <source protocol='nbd' name='web-1' tls='yes'>
    <host name='localhost' port='10809'/>
    <!-- A gateway's restart is then a pause. Needs libvirt 9.2. -->
    <reconnect delay='120'/>
  </source>
  <target dev='vdb' bus='virtio'/>
  <blockio logical_block_size='512' physical_block_size='4096'/>
</disk>
