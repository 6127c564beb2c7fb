import random
from contextlib import closing

import pytest

from splittune.engine.background_process import PROCESS_ERRORS
from splittune.engine.parameterization import add_initial_factors
from splittune.engine.rehearsal.teacher import Teacher, load_step_generator
from splittune.engine.rehearsal.teacher_files import commit_teacher_file, write_teacher_file
from splittune.model.tensor_files import TensorReader
from splittune.model.weight_arrays import FrontLoader
from tests.engine.test_base_weights import damage_file
from tests.support.jobs import copy_tiny_job


@pytest.mark.parametrize("damaged_part", ["back", "front", "frozen"])
def test_stored_teacher_generates_the_steps_of_its_weights_or_fails(tmp_path, damaged_part):
    job = copy_tiny_job(tmp_path / "job", training={"adapter_rank": 4} if damaged_part == "frozen" else {})
    shapes = job.load_settings().get_trained_shapes()
    weights = add_initial_factors(shapes, TensorReader(job.back_weights_path))
    back = {name: weights[name] for name in shapes}
    path = commit_teacher_file(write_teacher_file(tmp_path / "rehearsal", shapes, back))

    with closing(Teacher(FrontLoader(job), 0, path, random.Random(0), keeps_priority=True)) as teacher:
        origin, payload = teacher.take_step()
        batch = load_step_generator(job, back)(origin.seed)
        assert payload == batch[origin.step_index]

        paths = {
            "back": path,
            "front": job.bundle_directory / "front.safetensors",
            "frozen": job.back_weights_path,
        }
        damage_file(paths[damaged_part], False)
        with pytest.raises(PROCESS_ERRORS):
            for _ in range(10 * len(batch)):  # The next batch can precede the damage.
                teacher.take_step()
