"""Makes empty blocks."""
import time


def empty_blocks(builder, count, *followers):
    """One at a time, so that each passes over the rung that is shown."""
    for _ in range(count):
        time.sleep(0.4)
        builder.block()
        [it.reaches(builder.height()) for it in followers]
    time.sleep(0.4)
